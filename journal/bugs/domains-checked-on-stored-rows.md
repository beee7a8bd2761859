# Domains and inherited NOT NULL were skipped, or checked on the wrong columns

**Found by** two independent testers (models) of routines and upgrades.

**How it showed.** An `INSTEAD OF` trigger stored a value outside the view's domain. `ATTACH` accepted a partition without the parent's domain. After
`ALTER DOMAIN ... NOT VALID`, no column of an old row could be updated. `DROP CONSTRAINT` removed an inherited NOT NULL. A domain over a domain
followed later changes of its base's default, and ignored its own `DROP DEFAULT`.

**Cause.** Domains were checked once, on the whole row that a table stores. The tests of a hierarchy ignored `domain_id` and the names of NOT NULL
constraints. A default was looked up through the base domains at each insert.

**Fix.** `check_row_domains` also runs before row triggers, and tests only the columns that an update assigns or changes. A new link, and a merged new
column, need equal domains; older links stay usable. `CREATE DOMAIN` copies the default. The copy may be empty, so `default_id` marks it: a stored
`DEFAULT NULL` would have appeared in dumps. A domain of an earlier release has no mark, and follows its base until its default is set or dropped.

**Test.** `tests/sql/scripts/assigned_domains.18.sql`.
