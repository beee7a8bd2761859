# The parser's tree

## Problem

libpg_query has PostgreSQL's grammar, but offers three outputs, none of which can be kept in a
statement cache as it is.

| Output | Cost for a small UPDATE | Fault |
|---|---|---|
| JSON | 5 µs | `-5` and `0` serialize identically. |
| Protobuf | 17 µs, and 11 µs to unpack | Recurses with about 2 KB of stack per token, so `1+1+…` crashes the process. |
| Raw tree | 1.6 µs | Internal API. Lives in thread-local memory contexts, so a fiber cannot suspend while it is live. |

These figures come from the measurements made before the design, on a shared machine.

## Decision

Convert the raw tree at once into an owning tree (`parser/ast.h`), in a scope that cannot suspend.
The converter is the only code that includes PostgreSQL's headers.

- It counts depth and stops at 1,000 levels with 54001, which bounds every later recursion, including
  the tree's destructor. AND and OR are flattened with a loop, because query builders nest them by the thousand.
- Each field of a raw node is converted, refused with 0A000, or dropped because it cannot change a result.
  A binder that read the raw tree directly would ignore, silently, each field that it did not know of.
- Nodes are immutable and shared, so DDL and COPY build synthetic queries around a user's subtree without a copy.
- Locations are relative to the statement's own text, so a cached statement is valid in any script.

## Wrong guess: the server's headers describe the library

libpg_query's package has no headers for the raw tree, so we use those of `postgresql-server-dev-15`. The library
patches two of the declarations, and the compiler cannot notice.

- `LimitOption` has `LIMIT_OPTION_DEFAULT` first. With the server's values, `WITH TIES` was silently accepted, and
  the value that the check refused was that of a plain `LIMIT`. The test of unsupported features caught it.
- The scanner returns comments as tokens, which the same test caught. Calling `core_yylex` also means allocating the
  scanner's state with the server's idea of its size. Tokens now come from the public `pg_query_scan`.

We then compared every enum and every field list of `pg_query.proto`, which is generated from the patched source,
with the server's headers. `LimitOption` is the only difference among the declarations that we read. Repeat that
comparison when either package changes its major version.

## Stored expressions

Defaults, checks and index expressions are stored as text. The first idea was to cut that text out of the statement,
but the raw tree has no end positions, and RENAME COLUMN has to edit it. `parser/sql_text.h` prints the tree instead,
with a hook that replaces nodes. That one hook removes table qualifiers, renames columns, and turns sequence names into
OIDs and back. libpg_query's deparser was not used, because it takes the protobuf tree.

A view keeps its original text, because printing whole queries would need several times the code. The price is that
renaming something that a view reads is refused.

## Stack depth in libpg_query

`(SELECT 1 LIMIT 1) LIMIT 1+1+…` crashed a node: to position its error, the grammar walks a left-nested tree recursively. The
library's `stack_is_too_deep` always returns false, and `exprLocation` does not call it, so replacing that symbol is not enough.
A limit on tokens would refuse long flat lists. A text above 4 KiB is therefore parsed on a stack of 128 more bytes for each of its
bytes, of which only touched pages take memory.
