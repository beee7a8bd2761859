# Prepared statements resolved 'now' to 1970, and kept literals of a former column type

**Found by** an independent tester of the clients (a model).

**Symptom.** In autocommit mode, `INSERT ... VALUES ($1, 'now')` stored 1970-01-01. After `ALTER COLUMN ... TYPE timestamp`, a prepared
`WHERE departure = '2027-01-01 10:00'` returned another row than PostgreSQL.

**Cause.** To keep the value of a time literal when the session changes its time zone, Parse replaced the literal in the statement's text
with its value in UTC. That lost the original text, so a new column type read the wrong local time. Parse also started no transaction, so
its transaction time was zero.

**Fix.** The text stays as it was sent. The statement stores the time zone, the date order and the time with which its literals are read,
and a hash of the catalog entries and the search path that it was bound with. Bind and EXECUTE compare that hash, and take the present
settings if it differs, as PostgreSQL does when it analyzes a statement again. So does `DISCARD PLANS`. Parse and Describe start the implicit transaction.

Storing the settings with every statement would have kept sessions from sharing equal statements, so only statements with such a literal
have them. A first design therefore checked only those at Bind, and missed a literal that depends on the time zone only after a change from
`timestamp` to `timestamptz`.

**Difference.** PostgreSQL also analyzes again after `ANALYZE`, and after DDL that leaves the definition as it was.

**Cost.** A statement that contains a string literal has one more lookup in the plan cache at Bind. This was not measured.

**Tests.** `tests/sql/scripts/analyzed_statements.sql`, `test_now_literal_is_the_transaction_time`, and
`SessionProtocolTest.KeepsTheLiteralsOfAStatementUntilItsTableChanges`.
