# A branch stayed in doubt behind a cut link to its coordinator

**Found by** an independent tester (a model).

**How it showed.** The gateway died during a COMMIT. The participant reached no node of the coordinator's pair, and kept its locks although both pairs served.

**Cause.** The resolver asked only the coordinator.

**Fix.** After an unanswered question, it also asks through a third pair, a different one each time. The relay passes on the coordinator's own answer, so it decides nothing.

A database of two pairs has no third. So a gateway whose request has taken over a second also offers to relay. The pair calls the coordinators of its branches that are 4 s old, and those answer with signed decisions, which the gateway delivers.
Asking within the waiting session would not reach a statement that already waits for the lock.

**Cost.** One request a second from each gateway thread to each pair on which it has a slow one.

**Test.** `DistributedDatabaseTest.BranchEndsWhileItReachesNeitherGatewayNorCoordinator` and `WaitingGatewayRelaysTheDecisionBetweenTwoPairs`.
