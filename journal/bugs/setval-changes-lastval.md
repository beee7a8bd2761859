# setval on another sequence changed lastval

**Found by** an independent tester of the clients (a model).

**Symptom.** After an INSERT with a serial column and a `setval` on any other sequence, `lastval()` returned that value instead of the new id.

**Cause.** `setval` and `nextval` stored their value through one function, which also made the sequence the session's last one.

**Fix.** Only `nextval` selects the sequence of `lastval`. A `setval` on that same sequence still changes the result, as in PostgreSQL.

**Test.** `tests/sql/scripts/last_values.sql`, which is compared with PostgreSQL.
