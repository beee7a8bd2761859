# A relation name in a default or a CHECK was resolved at each write

**Found by** an independent tester of queries and DDL (a model).

**How it showed.** `DEFAULT setval('counter', 500)` set the sequence that the writer's `search_path` found. After a rename, a CHECK failed with 42P01.

**Cause.** The stored text got an OID only where the syntax showed a relation: in `::regclass`, `nextval` and `currval`.

**Fix.** The binder already records every literal that it reads as `regclass`, so the text takes the OIDs from that record. DROP now also treats a CHECK, and a default that
names a table, as dependents. Expressions that released versions stored with a name keep it until they are defined again.

**Test.** `tests/sql/scripts/stored_definitions.sql`.
