# A concurrent build of an index on a function failed statements without a shard key

**Found by** an independent tester (a model), under load.

**How it showed.** A query or an UPDATE of all pairs waited for a row while `CREATE INDEX CONCURRENTLY` committed, and failed with 40001, "statement would use other definitions on another pair".
It needed a stored function in the index. A retry succeeded, and no answer was wrong.

**Cause.** `hash_bound_objects`, from [the comparison of bindings](pairs-bind-different-definitions.md), covered every routine in the plan's read set. Binding a table also reads the routines of its indexes, so the hashes from before and after the build differed.

**Fix.** The hash omits a routine on which an index depends, unless the statement names it or another definition in the read set, such as a view, depends on it.
Omitting every routine of an index from the hash was rejected without a trial: the pairs could then run different bodies of one that the statement also calls.

**Cost.** A statement of all pairs whose read set has an immutable routine decodes its definitions for the hash.

**Still open.** The error remains if the indexed function is an inlined SQL function whose body is a string that names another routine.

**Test.** `test_query_outlasts_the_build_of_an_index_on_a_function`.
