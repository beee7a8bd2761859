# A drain fails a request with an earlier commit

**Found by** an independent tester (a model), as a regression of the [fix for abandoned pairs](gateway-acknowledges-commits-of-an-abandoned-pair.md).

**Symptom.** `BEGIN; INSERT ...; COMMIT; SELECT pg_sleep(6)`, as one query or pipeline, got a fatal 08007 if `drain-pair` removed its pair during the last statement. The row was committed, and had moved.

**Cause.** The gateway took `CommittedWrites` from a removed pair for a commit after the removal. A drain waits for the commit, but not for the rest of the request.

**Fix.** The pair adds the directive at the end of the reply, and omits it if it has stored its own removal and that was no abandonment.
A new primary cannot tell whether the finished steps of an inherited request have committed writes, and assumes so.

**Cost.** One read of the shard map for each reply that continues after a commit of writes. It was not measured.

**Still open.** A reply that the pair finishes before its removal still gets 08007 if the gateway reads it only after the new directory. Nothing is lost.
The directory would have to distinguish a drain from an abandonment, which changes its format. There is no test for this case.

**Test.** `test_removal_after_the_commit_of_a_running_request`.
