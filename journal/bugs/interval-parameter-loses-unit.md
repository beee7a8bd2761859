# `INTERVAL $1 MINUTE` was accepted, and read its parameter as seconds

**Found by** an independent tester of clients and dumps (a model).

**How it showed.** Adding 15 minutes in this way added nothing. PostgreSQL gives 42601.

**Cause.** libpg_query extends the grammar so that it can parse normalized statements. The converter took the result for a cast, which truncates to
the field.

**Fix.** A parameter after a type name is a syntax error.

**Test.** `tests/sql/scripts/expression_types.sql`.
