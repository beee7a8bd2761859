# `CREATE TABLE AS` rejects the NULL of a missing array element

**Found by** an independent tester of clients (a model).

**How it showed.** `CREATE TABLE fares AS SELECT (array_agg(amount))[2] ...` fails if `amount` has a `NOT NULL` domain and a group has one row. PostgreSQL stores NULL.

**Cause.** Since [elements keep their domain](domain-lost-in-routines.md), the new column has it. The insertion then appears to check a value that has the domain already, which PostgreSQL does not.

**Still open.** No fix has been tried. A cast of the element to its base type should avoid it.

**Test.** `test_result_matches_postgres[missing_element_of_a_created_column]`, which is expected to fail.
