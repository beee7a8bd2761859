# pgjdbc's ROLLBACK was refused for lack of memory

**Found by** an independent tester of the limits (a model).

**Symptom.** A transaction's cursors had filled `total_memory_limit`, and `Connection.rollback()` failed with 53200 at each attempt.

**Cause.** pgjdbc prepares ROLLBACK under a name, and every named statement or portal was checked against the budget.

**Fix.** ROLLBACK, COMMIT, CLOSE, DEALLOCATE and DISCARD are exempt if their name and text have at most 256 bytes. The limit of 100,000
statements still bounds them.

**Test.** `SessionLimitTest.PreparesRollbackWithoutFreeMemory`.
