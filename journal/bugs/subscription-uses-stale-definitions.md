# A subscription applied changes through a table's former types and key

**Found by** an independent tester (a model).

**How it showed.** After `ALTER COLUMN TYPE` on both sides, 10:30 was stored as 00:00 and `01234` as `1234`. After the local key gained a column, one DELETE removed every row with the old key. A table that was replaced by a partitioned one got no updates.

**Cause.** The worker read a local table only after a `Relation` message, and cached prepared statements by their text, so their parameters kept the types of the first Parse.

**Fix.** Before its first change of a table, each local transaction calls `holdfast_lock_subscribed_table()`. That locks the table and fails unless its definition has the hash that the worker has read. The worker then starts again without reporting an error. Statements are cached by text and hash. The initial copy makes the same call.

A check at the commit would need no statement of its own, but a stale type can fail the change first, and `disable_on_error` would act on that.

**Cost.** One more statement for each table in each local transaction, and a reconnection after local DDL. Neither was measured.

**Test.** `tests/logical/test_subscribed_ddl.py`.
