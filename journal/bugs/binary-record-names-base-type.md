# asyncpg could not read a composite value with a domain field

**Found by** an independent tester (a model).

**How it showed.** Every fetch gave `OutdatedSchemaCacheError`.

**Cause.** The binary form had the OID of the field's base type, while `pg_attribute` has that of the domain. A value does not know its domains.

**Fix.** Results and `COPY TO` replace those OIDs from the catalog, also in nested rows and arrays. An anonymous `ROW(...)` and logical replication keep the base type.

**Cost.** A catalog lookup for each composite value in binary format (not measured).

**Test.** `test_reads_composite_values_with_domains` in `tests/clients/test_asyncpg_user_types.py`.
