# One statement created or dropped a slot twice without an error

**Found by** an independent tester (a model).

**How it showed.** The second call for one name succeeded, where PostgreSQL gives 42710.

**Cause.** A slot has the hash of its step, so that the step can run again after a takeover. A second call had the same hash.

**Fix.** The hash's low bits count the calls of a run. A call is a repetition only if the slot has its number or a later one.

**Test.** `test_each_call_of_a_statement_counts`.
