# ROLLBACK AND CHAIN kept the READ ONLY of a savepoint

**Found by** an independent tester of clients (a model).

**Symptom.** After `BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; ROLLBACK AND CHAIN`, the new transaction was read-only.

**Cause.** The chain copied the current mode without undoing the savepoints.

**Fix.** It copies the mode that the first savepoint saved. This costs nothing.

**Test.** `tests/sql/test_transaction_commands.py`.
