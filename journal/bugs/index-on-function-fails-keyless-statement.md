# A concurrent build of an index on a function fails statements without a shard key

**Found by** an independent tester (a model), under load.

**How it shows.** A query or an UPDATE of all pairs waits for a row while `CREATE INDEX CONCURRENTLY` commits, and fails with 40001, "statement would use other definitions on another pair".
It needs a stored function in the index. A retry succeeds, and no answer is wrong.

**Cause.** `hash_bound_objects`, from [the comparison of bindings](pairs-bind-different-definitions.md), covers every routine in the plan's read set. Binding a table also reads the routines of its indexes, so the hashes from before and after the build differ.

**Fix.** None yet. The read set must record which routines only an index has read. Omitting every routine of an index from the hash was rejected without a trial: the pairs could then run different bodies of one that the statement also calls.

**Test.** `test_query_outlasts_the_build_of_an_index_on_a_function`, an expected failure.
