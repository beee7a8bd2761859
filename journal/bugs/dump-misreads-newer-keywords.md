# A dump turned a column `system_user` into a function, or did not load

**Found by** an independent tester (a model).

**How it showed.** PostgreSQL 18 read the unquoted column of a view or CHECK as `SYSTEM_USER`. A child table's own `NOT NULL` on an inherited column made a dump fail with 42601.

**Cause.** Identifiers were quoted by the keywords of PostgreSQL 15, and its grammar lacks the table constraint `NOT NULL column`, which `pg_dump` 18 writes.

**Fix.** The 13 keywords that versions 16 to 18 restrict are quoted too. After a syntax error at `NOT`, the parser rewrites that constraint of a `CREATE TABLE` into a marked CHECK of the same length.
`quote_all_identifiers` still has no effect, and `NO INHERIT` and the form of `ALTER TABLE` remain syntax errors.

**Test.** `tests/sql/scripts/newer_dump_syntax.18.sql`.
