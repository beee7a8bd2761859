# A shard move or a drain failed an application's transaction

**Found by** an independent tester (a model).

**How it showed.** A deadlock that a move closed in its first step gave an application 40P01. After `drain-pair`, a transaction that had begun on that pair got 0A000 for `COPY`, 40000 after `NOTIFY`, and an outdated catalog in `DO`.

**Cause.** A move had no id in the wait graph until it reached a second pair. Only statements with a plan left a removed pair.

**Fix.** The wait reporter gives such a move an id. `COPY`, utility statements and `NOTIFY` check their pair too.

**Test.** `tests/distributed/test_maintenance.py`.
