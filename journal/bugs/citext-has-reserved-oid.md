# asyncpg could not read or bind a `citext` value

**Found by** an independent tester of clients (a model).

**How it showed.** asyncpg raised `UnsupportedClientFeatureError` for the OID 9000.

**Cause.** It takes every OID below 10000 for a built-in type, and refuses one that it does not know.

**Fix.** Clients and the catalog see 12900, and 12901 for the array. The type id stays 9000, because definitions, record keys and the ids of functions store it. Input accepts both.

**Cost.** A `regtype` value of `citext` that an earlier release has stored still prints as that type, but does not equal the new one.

**Test.** `test_reads_and_binds_citext`.
