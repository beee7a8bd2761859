# Beside DDL, a snapshot saw a row that its own cascade had deleted, or lost its enum type

**Found by** an independent tester of isolation (a model).

**Cause.** Both mixed two versions of the catalog. A cascade writes by the latest definition, so it did not maintain an index that was
dropped after the snapshot, through which the REPEATABLE READ transaction then read. An enum literal is resolved in the latest catalog,
to accept new labels, and failed with 42704 if the type had been dropped.

**Fix.** A cascade fails with 40001 before it writes a table whose definition differs from the snapshot's, as a direct write does. An enum
type that the latest catalog lacks is read from the statement's own.

**Test.** `KeyReuseTest` has one for each.
