# A serializable lookup by a secondary key deadlocks with an update of that key

**Found by** the author of [do-nothing-locks-row-and-entry.md](do-nothing-locks-row-and-entry.md) (a model).

**How it showed.** A transaction held a row that it had found by its id. A lookup of the row's unique code waited for it. When the first transaction changed the code or deleted the row,
it failed with 40P01, although the other one had read nothing.

**Cause.** The lookup locked the index entry and then waited for the row. A writer has the row and then needs the entry.

**Attempt.** A lookup by all columns of an index first reads its entry without a lock. If the row is contended, it waits for the row's turn, and only then locks the entry and the row as before.

| Option | Why not |
|---|---|
| Lock the row before the entry | A range scan has to lock its range first, so it would deadlock with such lookups. A turn is released when its holder waits for the entry. |
| Wait for every row of a range | A cursor would wait for rows that it never fetches, and each scan would read its range twice. |

**Still open.** The attempt passed its tests, but was dropped. A range scan, or a lookup at its second row, still deadlocked. Every serializable lookup read its entry twice, and
its new wait was not tested with `NOWAIT`, `SKIP LOCKED` or random faults on real processes. The deadlock loses nothing, and the transaction can be retried.

**Test.** `tests/fault/test_index_lock_order.py` is expected to fail.
