# A shard key through `IN`, a CTE, a list of rows or `current_user` was not recognized

**Found by** an independent tester (a model).

**How it showed.** The usual claim of a job, `UPDATE ... WHERE (k, id) IN (SELECT ... WHERE k = 1 ...) RETURNING`, failed with 0A000. So did a write under the policy `tenant = current_user`.

**Cause.** `KeyFactWalker` took no fact from those forms, nor from a value of type `name`.

**Fix.** It does now. The first fact about a column wins, so a list of keys could hide a single key or a join. The indirect forms are therefore used only in a second walk, if the first leaves a table without a key.

**Test.** `tests/distributed/test_key_evaluation.py`.
