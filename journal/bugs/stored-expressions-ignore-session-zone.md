# Generated columns and unique indexes ignored the abbreviations of the session's zone

**Found by** a comparison with PostgreSQL 18.

**How it showed.** In `Asia/Shanghai`, a generated column stored `departure AT TIME ZONE 'CST'` as Chicago's time, while a query gave China's. A unique index on
`date_trunc('day', departure, 'CST')` rejected and admitted the wrong rows.

**Cause.** Both used the default abbreviations, so that [all sessions compute the same keys](../time-input.md). A generated value is computed once, and never needed that.

**Fix.** A generated column follows the writer's session, also in `extra_float_digits`. So does a new unique index or exclusion constraint with a constant abbreviation. A writer finds its old entries
as it does for [a routine that has changed](index-entry-outlives-row.md), and no query relies on them. A stored flag marks these indexes: rebuilding the earlier ones could have found duplicates, and blocked their writers.

**Remaining.** An index that takes the zone from a column keeps the defaults, because queries use it, and so does a partition key.

**Cost.** As in PostgreSQL, sessions in different zones can now store the same time twice under such an index.

**Test.** `tests/sql/scripts/stored_abbreviations.18.sql`.
