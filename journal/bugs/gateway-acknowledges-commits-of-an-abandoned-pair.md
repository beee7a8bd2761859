# A gateway with etcd acknowledged lost and partial commits of an abandoned pair

**Found by** an independent tester (a model), in 2 of 2 runs.

**How it showed.** A pair was paused with two open transactions, and abandoned. It resumed while the first pair did not answer. Both `COMMIT`s succeeded: one transaction was lost, and the other kept only its rows on a remaining pair.

**Cause.** Only the abandoned pair's own gate refused commits, and it opens if the first pair is silent. A coordinator accepted the vote of a pair whose abandonment it had stored. The gateway relayed the reply of a pair that its directory lists as removed.

**Fix.** A coordinator fails with 40000 if a participant is among its absent pairs. The gateway notes the command tags of writes in each transaction, and replaces a removed pair's acknowledgement of such a transaction with a fatal 08007.
It costs one read of the map history for each commit across pairs, and one pass over the message headers of each reply; neither was measured.

**Still open.** The gateway sees no write in a `SELECT`, `CALL` or `DO`, and its session image lacks the flag. It cannot end every transaction on a removed pair, because those without writes outlast a drain, and the directory does not distinguish the two removals.
A routing message that tells the pair of its removal would cover all cases. It needs a new routing version, and was not tried.

**Tests.** `test_coordinator_refuses_an_abandoned_participant`, and `test_gateway_with_etcd_acknowledges_no_commit_of_an_abandoned_pair`, whose case `query` is an expected failure.
