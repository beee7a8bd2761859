# `CREATE TABLE AS` rejected the NULL of a missing array element

**Found by** an independent tester of clients (a model).

**How it showed.** `CREATE TABLE fares AS SELECT (array_agg(amount))[2] ...` failed if `amount` had a `NOT NULL` domain and a group had one row. PostgreSQL stores NULL.
The NULL of an outer join, and a value that violates a `NOT VALID` constraint, failed likewise, also in a materialized view.

**Cause.** Since [elements keep their domain](domain-lost-in-routines.md), the new column has it. The insertion checked every domain column, whereas PostgreSQL checks only a conversion to the domain.

**Fix.** `CREATE TABLE AS` and `REFRESH` check no domain of their columns. A table rewrite checks only the columns that it converts, so such a table can still get a primary key.

**Remaining.** `INSERT` and `UPDATE` check an assigned value even if it has the domain already. Adding a domain column, or a constraint to a domain, checks all domain columns of the table.

**Tests.** `tests/sql/scripts/created_table_domains.18.sql`, and `test_created_table_accepts_a_missing_element_of_a_not_null_domain`.
