# `EXPLAIN` ran a keyless query on every pair

**Found by** an independent tester (a model).

**How it showed.** `EXPLAIN SELECT ... FOR UPDATE` locked the whole table, and showed only `gathered_rows`.

**Cause.** Routing gathered the rows whether or not the statement would run.

**Fix.** Without `ANALYZE`, nothing is sent to another pair. The output also has the plan of each fragment.

**Test.** `tests/distributed/test_fragments.py`.
