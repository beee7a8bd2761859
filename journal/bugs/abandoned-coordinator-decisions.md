# An abandoned coordinator's late decision was acknowledged, or split a transaction

**Found by** an independent tester (a model), in 2 of 2 runs of each case.

**How it showed.** A pair paused while it coordinated commits, was abandoned, and resumed. Clients got `COMMIT` for transactions that the first pair had rolled back.
If a second participant had no standby meanwhile, that one committed.

**Cause.** [The fence](abandoned-pair-commits.md) held only new commit records. A participant rolled back once no other had committed, but the others still accepted the coordinator's decision afterwards.
`FinishWork` also succeeded for a branch that was gone, whatever its outcome. Reading showed a third path: a restarted pair reported the stored outcome of a lost session.

**Fix.** A participant that has stored the abandonment refuses the coordinator's commit decisions with 08007, and no longer asks it. It answers another participant only from then on,
and only once a decision that it has accepted earlier is published. So a denial is final. The gateway ends the connection with that 08007 instead of the held reply.
A pair reports a stored outcome only while its gate is open, and reports 08007 once it has been abandoned.

**Cost.** Each participant reads the map's history once for each commit. After a recovery or a takeover in a distributed database, the report of a lost session's commit waits for the gate, as commits do: up to 2 s if the first pair is silent.
The 08007 also reaches a client whose transaction every remaining pair has committed. The routing version is 8.

**What remains.** The gateway releases a reply without a participant that has had no primary for 5 s, or has lost the session. If that holds for all participants, nobody refuses a late reply.
Waiting for them would make `COMMIT` depend on their return in every database. The manual says to power the nodes off.
This now needs [an administrator who gives up the branches](abandonment-rolls-back-acknowledged-commit.md).

**Tests.** `test_late_decision_of_an_abandoned_coordinator_is_refused`, `test_restarted_pair_does_not_report_its_last_commit`.
