# ORDER BY did not decide the order of a serializable query's row locks

**Found by** an independent tester (a model) before release 0.2.0, which documented it.

**How it showed.** `WHERE id IN (1, 2) ORDER BY name FOR UPDATE` failed with 40P01 beside a transaction that locked the same rows one by one
in the order of `name`.

**Cause.** Two-phase locking locks each row as the scan reaches it, below the sort.

| Option | Result |
|---|---|
| Lock the result's rows in order first | [Rejected earlier](../key-lists-and-lock-order.md): two equal queries deadlock once a row stops passing the filter |
| Release the statement's locks before each wait, and retry | Loses the queue order, and can starve |
| Lock every row that the scan visits in order first, after its ranges | Chosen. Equal queries visit the same rows, whatever the filter says |

**Fix.** `lock_collector.h` runs the sort's input once without row locks, if the leading sort keys read one locked table. Tables that the plan
reads before that one are locked first, as before, so a transaction that locks a parent and then its children meets no new cycle.

An independent tester (a model) then saw half of 400 equal transactions deadlock if they updated the sort key, because a waiter kept its old order.
Queries on the same set of rows now first queue for one key that names the set, which `pg_locks` shows beside the lowest row.

**What remains.** Several index ranges are still locked in index order, and an input that is volatile or has its own locking clause cannot run twice.
As in PostgreSQL, two queries with different orders, or on different rows whose sort keys change, can now deadlock.

**Cost.** Such a query reads its input twice, unless it only scans ranges of a primary key. Not timed.

**Test.** `tests/sql/test_lock_order.py`.
