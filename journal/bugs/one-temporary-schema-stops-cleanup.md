# One temporary schema stopped the removal of all

**Found by** an independent tester (a model).

**How it showed.** A permanent table had a key of a temporary type and an index that calls a routine. After that session ended, no temporary table was removed any more.

**Cause.** All abandoned schemas were dropped in one transaction. Rewriting that table needs a session, which the maintenance task lacks.

**Fix.** Each schema has its own transaction, lock timeout and retry time. The task has an administrator's rights, so it must not run a user's routine. The rewrite therefore marks such an index as outdated, and the table's next writer rebuilds it as the owner.

**Test.** `test_schema_that_cannot_be_dropped_keeps_no_other` and `test_temporary_type_of_a_permanent_key_is_dropped` in `tests/sql/test_temporary_cleanup.py`.
