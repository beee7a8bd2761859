# COMMIT returned while other pairs still held its locks

**Found by** an independent tester (a model).

**How it showed.** Right after a commit across pairs, `SKIP LOCKED` missed its row, `NOWAIT` and try-locks failed, and `VALIDATE CONSTRAINT` read the old rows.

**Cause.** Only a commit with DDL waited for its branches. A request that does not wait takes a prepared branch for an open transaction.

**Fix.** The gateway holds the reply until every branch has committed. It holds that of a rollback too, but for at most 1 s, so that an error about a dead pair still arrives.

A first version waited without a bound for a pair without a primary, so a committed transaction's client hung for as long as the outage. It now gets its reply after 5 s.
Such a pair answers nobody meanwhile, but when it returns the branch is still prepared until its resolver has asked, for about 200 ms.
So its statements now wait while it has a branch that is over 4 s old, and that it has had for under 2.5 s of its own running time. Waiting for every inherited branch would have lengthened each takeover.
If the coordinator is down too, or the pair returns without a standby, the branch outlasts that wait.

**Cost.** A commit across pairs takes one more round trip and log sync. It waits for as long as a participant has a primary but no standby.

**Test.** `tests/distributed/test_finished_commits.py`.
