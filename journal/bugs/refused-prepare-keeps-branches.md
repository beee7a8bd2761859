# A refused PREPARE TRANSACTION kept its locks on other pairs

**Found by** an independent tester (a model).

**How it showed.** After 0A000 and `ROLLBACK`, writers on the other pairs waited until the connection closed.

**Cause.** The refusal rolls back and then throws. The rollback had appended the call that ends the branches to the step's output, which the error handler discards.

**Fix.** That output is kept. No other path in `src/request` throws after its rollback.

**Test.** `test_refused_prepare_releases_the_locks_of_every_pair`.
