# COMMIT PREPARED waits for a standby without a limit

**Found by** a comparison of the manual with the promise that commits are refused after 5 s.

**Cause.** It is exempt on purpose. 40000 means that the transaction was rolled back, and a transaction manager that believes so forgets its decision, while the transaction stays prepared.

**Attempt.** d60f1a91 made `COMMIT PREPARED` and `ROLLBACK PREPARED` fail after 5 s with 08007, after which the command is to be repeated. `SimulationTest.RestoresLoseNoCommitThatHasAWitness` then failed for two seeds,
whose clients rely on the documented wait. Released programs may rely on it too, a pool discards its connection after class 08, and PostgreSQL also waits for its synchronous standby. So that commit was reverted.

**Outcome.** The wait stays, and a cancel ends it.

**Test.** `PreparedTransactionTest.LetsADecisionWaitForAStandbyWithoutATimeout`.
