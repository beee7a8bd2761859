# `EXCEPTION WHEN OTHERS` caught the refusals of routing

**Found by** an independent tester (a model).

**How it showed.** An `UPDATE` of 9 rows committed, but its trigger had counted only the 4 of the first pair.

**Cause.** The refusals were ordinary errors with 0A000, so the other pairs handled theirs and went on.

**Fix.** They carry a mark in `SqlError::routine`, which `RAISE` cannot set. As with `query_canceled`, only a handler that names the condition catches one, so a script can still fall back from an unsupported feature.

**Test.** `tests/distributed/test_key_evaluation.py`.
