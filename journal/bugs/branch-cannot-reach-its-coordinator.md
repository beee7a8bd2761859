# A branch stayed in doubt behind a cut link to its coordinator

**Found by** an independent tester (a model).

**How it showed.** The gateway died during a COMMIT. The participant reached no node of the coordinator's pair, and kept its locks although both pairs served.

**Cause.** The resolver asked only the coordinator.

**Fix.** After an unanswered question, it also asks through a third pair, a different one each time. The relay passes on the coordinator's own answer, so it decides nothing.

**Still open.** A database of two pairs has no third.

**Test.** `DistributedDatabaseTest.BranchEndsWhileItReachesNeitherGatewayNorCoordinator`.
