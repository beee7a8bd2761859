# FETCH failed after a REVOKE

**Found by** an independent tester of privileges (a model).

**How it showed.** An open cursor or portal failed with 42501 once its role had lost a privilege, unless its rows were stored already. PostgreSQL checks when it opens the query.

**Cause.** Each fetch is an execution of the plan, and each execution checked.

**Fix.** An execution that continues an opened query does not check. DECLARE, Bind or the first Execute has done so.

**Cost.** As in PostgreSQL, a revocation does not stop a cursor that is open.

**Test.** `test_cursor_keeps_the_privileges_of_its_declaration`. `RegeneratesRowsAfterTheirReaderLostItsPrivilege` ended by asserting the bug. It now expects the next row, and 42501 for a new query.
