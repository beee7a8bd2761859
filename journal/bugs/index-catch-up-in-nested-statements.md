# The catch-up with a concurrent index ran inside every nested statement

**Found by** an independent tester (a model).

**How it showed.** A transaction that was open at the end of `CREATE INDEX CONCURRENTLY` got 54001 if the index called an SQL function, or a false 23505 if another index did. A `STABLE` function in its cursor saw later writes. Its statements took quadratic time: 69 s for 8,000 rows with a trigger. The fix's test also showed that its `CREATE TABLE AS` missed its own rows.

**Cause.** Every plan with table locks, and every nested one without, visited all writes of the transaction and started a new command. The flag that was to end that was always cleared before it was read. `CREATE TABLE AS` never caught up.

**Fix.** `IndexCatchUpLog` records the last write set of each catch-up, so the next visits only later ones. A record whose write set is undone is void, so no rollback has to reset anything, and a plan from before the build may keep writing. A routine's plan catches up only if it uses the table or writes, and only if its view has all writes of the transaction. The catch-up now follows the plan's last snapshot. Repairing the flag was rejected, because the repetition hid the two cases above.

**Cost.** A non-volatile function gets 40001 if it would scan the new index in a view from before the catch-up, and the transaction has written since. A serializable cursor that was opened before the build ended is such a case.

**Test.** `tests/sql/test_index_catch_up.py`.
