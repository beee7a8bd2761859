# A statement or cursor that meets its own writes

## Problem

Comparing with PostgreSQL showed three wrong answers that the SQL generator could not produce, because it
had one data-modifying CTE at most and skipped locking cursors.

| Fault | Cause |
|---|---|
| Holds were deleted, and no ticket was inserted | Unfinished CTEs ran first to last and discarded their rows, so a later one read an empty input |
| An index entry without a row, then an endless upsert | UPDATE tested "already written" before it evaluated SET, whose subquery then ran a CTE that changed the row |
| A `FOR UPDATE` cursor showed a sold seat as free | The latest version that it read excluded the transaction's later writes |

## Options

| For | Option | Result |
|---|---|---|
| CTEs | Buffer the remaining rows | Not built. It needs memory for rows that nobody reads, and writes in another order than PostgreSQL. |
| | **Finish them last to first** | Chosen. A CTE can read only earlier ones. |
| The index | Run every CTE before the main statement | Not built. Where both write a row, the other write would win than in PostgreSQL. |
| | **Test after the last expression** | Chosen. It is the same one lookup, and plain statements still skip it. |
| Cursors | Read again with `ReadMode::kCurrent` | Not built. It doubles the lookups, and `FOR KEY SHARE` would wait for other writers. |
| | **Ask whether a later write set of the transaction wrote the key** | Chosen. It reads no tree unless there is such a write set. |

A cursor over a sort or a join stores its result at the first FETCH, so a fix in the operators alone missed
later writes. Each stored row now carries the keys that were locked for it.

An upsert that finds an entry without a row now fails with XX002, because stored data may have such entries.

## What the extended generator found

- PostgreSQL tests NOT NULL and CHECK on a row that it then skips as already written.
- `WITH d AS (DELETE FROM parents) INSERT INTO children` reported one inserted row, which the cascade then
  deleted, because all actions ran before all checks. An inserted row is now checked in the order of the writes.
