# COMMIT PREPARED waited for a standby without a limit

**Found by** a comparison of the manual with the promise that commits are refused after 5 s.

**Cause.** It was exempt on purpose. 40000 means that the transaction was rolled back, and a transaction manager that believes so forgets its decision, while the transaction stays prepared.

**Fix.** `COMMIT PREPARED` and `ROLLBACK PREPARED` fail after 5 s with 08007, which they already get for a lost session, and after which the command is to be repeated. The decision of a distributed database's branch still waits, because no client waits for it.

**Cost.** A connection pool discards a connection after an error of class 08.

**Test.** `PreparedTransactionTest.RefusesADecisionWithoutAStandbyAndStaysPrepared`, which replaces the test of the unlimited wait.
