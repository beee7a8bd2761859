# A function's update was lost, and its read left the transaction's snapshot

**Found by** a tester (a model), by comparison with PostgreSQL. No release had either bug.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `UPDATE t SET v = v + increment(2)` overwrote the function's update of row 2. | Only joins and data-modifying CTEs made a write check whether its own statement had written the row. | Plans with a volatile routine or a `BEFORE` trigger check too, and fail with 27000 as in PostgreSQL. | `tests/sql/scripts/triggers.18.sql` |
| After a large serializable read, a volatile function saw a later commit. | The function took a new snapshot for each statement, although the transaction was in its snapshot phase. | It keeps that snapshot. | `test_function_keeps_the_snapshot_of_a_large_serializable_read` |
