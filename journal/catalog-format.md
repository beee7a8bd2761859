# The catalog has numbered fields, and migrates as a whole

## Problem

The positional encoding could extend only the end of a top-level value. After three releases, one flag was four levels deep
(`table.extension->text->upgrade->is_complete`), a column's generation expression lay beside its column, and collations and index
versions had keys of their own. No entry had a version.

## Fields

| Option | Result |
|---|---|
| An encoder and a decoder for each struct, written on protozero | Not built: each field would be listed twice, and a forgotten one would be dropped silently. |
| One tuple of numbers and member pointers for each struct, on protozero | Chosen. The compiler rejects a repeated number and a member without one. Resolved trees use it too. |

An absent field decodes as zero, not as its member initializer, so that changing an initializer cannot change stored data. An unknown
number is an error, unlike in Protocol Buffers: a program that ignored a new kind of constraint would accept wrong rows.

## Function ids

Trees name functions by id. A table would have needed 1,042 entries, many of them for overloads that loops generate. The id is instead
30 bits of a hash of the signature. The registry aborts on a collision, of which there is none, and a golden file detects a change.

## Migration

None of these was timed; the choice follows from correctness.

| Option | Result |
|---|---|
| Store each entry at its first change, as 0.2.0 did | Rejected. `DROP` needs the dependency rows of every view, and a rename needs every view to be a tree, so the first DDL must convert them all. Name uniqueness and locks would also span two keys. |
| Convert at startup | Rejected. A primary without a standby cannot commit, and must still serve reads and logins. |
| Convert on read, and replace all entries in one transaction | Chosen. A lookup that finds its current key reads nothing else. |

Dependency and constraint entries are derived from the definitions by one function. The editor stores the difference, and locks each
newly referenced object, so no DDL statement maintains them itself.

## Mistakes

- The migration was first stored only by DDL statements. An `UPDATE` that rebuilds an outdated index also edits the catalog, found no entry,
  and failed with 40001. The editor now stores the migration too.
- A reader of the latest version can see the migration commit between two of its reads. It checks for released entries before and after a conversion.

## Open

The new entries need disk space. On a full disk with an unmigrated catalog, `DROP` is therefore expected to be refused; that is untested.
