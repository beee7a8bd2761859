# `information_schema` gave `citext` as a column's `data_type`

**Found by** an independent tester (a model).

**How it showed.** PostgreSQL gives `USER-DEFINED`, as for every type outside `pg_catalog`.

**Cause.** `citext` is built in.

**Fix.** `data_type` treats it like a user's type. `udt_schema` is still `pg_catalog`.

**Test.** `tests/sql/scripts/citext_data_type.18.sql`.
