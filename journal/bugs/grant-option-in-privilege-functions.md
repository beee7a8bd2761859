# The privilege functions refused WITH GRANT OPTION

**Found by** an independent tester of limits (a model), in a comparison with PostgreSQL.

**How it showed.** `has_table_privilege('seats', 'select with grant option')` failed with 22023, and so did `has_sequence_privilege`.

**Cause.** They knew only the keywords that `GRANT` accepts, and `GRANT` has no grant option.

**Fix.** The suffix is accepted, and is true for those who may run `GRANT`: the owner and administrators. On a system catalog it is true only for administrators.

**Tests.** `test_only_the_owner_has_grant_options` in `tests/sql/test_roles.py`, and `tests/sql/scripts/client_calls.sql`.
