# The search path and cached plans

## Problem

All sessions share plans, and a paused portal binds its text again on each fetch and after a takeover. With schemas, the meaning
of a text depends on `search_path`, and through `$user` and `USAGE` on the role.

## Decision

| Option | Outcome |
|---|---|
| Key each plan by path and role | Not built. Every role would have its own plans, even in a database without schemas. |
| Resolve the path for each execution | Not built. It adds catalog reads to each statement. |
| Record in the plan's read set what its lookups depended on | Chosen. An execution compares one short string, and the role only if a lookup used it. |

The default path contains `$user`. One catalog entry says whether a schema was ever created, and until then `$user` is skipped.

A portal stores its path beside its snapshot. A view's names are qualified when it is created, and stored texts name enum types by
id, so neither depends on the reader's path.

## What failed

`PREPARE name (enum_type)` looked up the type's name again when it was planned under another path, which the takeover test showed.
The statement now keeps the type that `PREPARE` resolved.
