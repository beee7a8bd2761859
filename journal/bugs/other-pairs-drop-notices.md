# The notices of other pairs never reached the client

**Found by** an independent tester (a model).

**How it showed.** The warnings of deferred triggers arrived only for the coordinator's rows.

**Cause.** The coordinator read only errors and answers from the other pairs' output.

**Fix.** It passes on their notices. It still omits those of writes in a transaction with DDL, for which each pair would repeat the same ones.

**Test.** `tests/distributed/test_deferred_triggers.py`.
