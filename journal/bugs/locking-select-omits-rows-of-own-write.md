# A locking SELECT omitted the rows that its own WITH query wrote

**Found by** an independent tester of clients (a model).

**How it showed.** `WITH batch AS (SELECT * FROM outbox FOR UPDATE), erased AS (DELETE FROM outbox) TABLE batch` deleted 5,000 rows and
returned 1,202, without an error.

**Cause.** Rows past the first chunk of a reply are stored, and a stored row of a locking query is omitted if the transaction has written it
since the statement began. That included the statement's own writes.

**Fix.** A statement that writes runs to its end before any other one, so, as in PostgreSQL, none of its stored rows is omitted.

**Cost.** None.

**Test.** `tests/sql/scripts/locking_cursors.sql`.
