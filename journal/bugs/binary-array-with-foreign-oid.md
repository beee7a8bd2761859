# A binary subscription stopped at a `citext[]` value

**Found by** an independent tester (a model).

**How it showed.** With `binary = true`, the first such row from PostgreSQL failed with 42804 at each retry. So did an array of a domain, for a column of the base type. Also, `'public.citext'::regtype` failed with 42704.

**Cause.** The binary input of an array required the element OID to be Holdfast's own, but an extension's type or a domain has another one in each database. The input of `regtype` resolved a schema only for a user type.

**Fix.** As in PostgreSQL, the OIDs are compared only if both are below 10,000. `regtype` also resolves the schema of an extension's type.

**Tests.** `test_binary_array_may_have_the_publishers_element_oid` and `tests/sql/scripts/extensions.18.sql`.
