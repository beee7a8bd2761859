# DECLARE accepted a data-modifying WITH clause, and pg_cursors was absent

**Found by** an independent tester of clients (a model).

**How it showed.** PostgreSQL refuses such a cursor with 0A000. And psycopg reads `pg_cursors` when it closes a named cursor that has not run a query,
which failed with 42P01 and aborted the transaction.

**Cause and fix.** Neither the check nor the view existed. The view lists the session's cursors and named portals, without a creation time, which is not stored.

**Tests.** `tests/sql/scripts/cursor_declarations.sql` and `test_server_side_cursor_closes_without_a_query`.
