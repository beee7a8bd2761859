# A gateway with etcd acknowledged lost and partial commits of an abandoned pair

**Found by** an independent tester (a model), in 2 of 2 runs.

**How it showed.** A pair was paused with two open transactions, and abandoned. It resumed while the first pair did not answer. Both `COMMIT`s succeeded: one transaction was lost, and the other kept only its rows on a remaining pair.

**Cause.** Only the abandoned pair's own gate refused commits, and it opens if the first pair is silent. A coordinator accepted the vote of a pair whose abandonment it had stored. The gateway relayed the reply of a pair that its directory lists as removed.

**Fix.** A coordinator fails with 40000 if a participant is among its absent pairs. A pair adds the directive `CommittedWrites` to a reply whose request has committed writes, and the gateway replaces such a reply of a removed pair with a fatal 08007.
After a takeover in the commit step, the new primary cannot tell whether the transaction had writes, and adds the directive anyway.

**Cost.** Routing version 9, one read of the map history for each commit across pairs, and one directive in each reply with a commit of writes. Neither was measured.

**Failed attempt.** The gateway first inferred writes from command tags. That missed a write in a `SELECT`, `CALL` or `DO`, one before a restart of the gateway, and a `COMMIT` after `ROLLBACK TO SAVEPOINT` in the same request.
It cannot end every transaction on a removed pair, because those without writes outlast a drain, and the directory does not distinguish the two removals.

**Tests.** `test_coordinator_refuses_an_abandoned_participant`, `test_gateway_with_etcd_acknowledges_no_commit_of_an_abandoned_pair`.
