# Parse took no table lock, so a statement behind a migration kept the old types

**Found by** independent testers of isolation and of the clients (models).

**Symptom.** While `ALTER COLUMN ... TYPE timestamp` was uncommitted, `UPDATE ... SET departure = $1` waited, and then committed its
parameter without the time of day. A waiting `SELECT *` failed with 0A000.

**Cause.** Parse fixed the parameter types and the result columns from the old definition. Only Execute waited for the lock.

**Fix.** Parse and PREPARE take the locks that the execution will take, and bind again if the catalog has changed meanwhile. A role without
the privileges takes none.

A snapshot reader must not wait, and Parse precedes the Execute that shows whether a SELECT is one. So Parse looks at the following
messages. If its Bind, Execute and Sync follow, it takes the transaction's snapshot instead of locks, and both steps see one definition.
If they are not known yet, a serializable autocommit SELECT takes no lock, and can still get 0A000, which drivers answer by preparing again.

The same order was wrong for errors, also in a simple Query: a statement that named a column which the migration adds failed before it
had waited. Binding now waits for the DDL on the tables that it has found before it reports such an error.

`COPY FROM` had the same fault, which a later tester found: it locked its table only with its first data, so a migration in between moved
fields to other columns. It now loads an empty piece before it describes the columns.

**Cost.** The first Parse for a table in a transaction makes one more round trip from the worker to the write thread. This was not measured.

**Tests.** `tests/sql/test_statement_analysis.py`.
