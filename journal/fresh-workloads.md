# Cliffs that new workloads showed

The first whole run of `bench/compare`, at scale 0.2, had a geometric mean of 1.68, and no report below 0.9. But the planner had been developed on
those reports. Of 81 new queries on four other schemas, 17 had less than half of PostgreSQL 18's speed.

Times are in ms, best of 4, at half the usual row counts, on a machine with a load average of 30 to 130.

| Query | Before | After | PostgreSQL | Change |
|---|---|---|---|---|
| Columns of one table among 2,000 | 183 | 1.0 | 0.7 | Catalog keys |
| Its foreign keys | 173 | 0.8 | 1.9 | The same |
| Columns of all tables | 330 | 97 | 49 | Decoded definitions are shared, by their encoding |
| An OR of conditions on two tables | 107 | 7.5 | 28 | Each table gets the filter that the OR implies |
| A word prefix | 141 | 58 | 18 | Only the queried lexemes are decoded |
| A JSON path | 109 | 40 | 69 | The path is parsed once |
| An aggregate of 36 partitions | 318 | 78 | 76 | Parallel parts span partitions, with [batches](column-batches.md) |

## Catalog keys

Each scan of `pg_attribute` or `pg_class` generated the rows of all tables.

| Option | Verdict |
|---|---|
| Cache the rows for each catalog version | Useless during a migration, which alternates DDL and reflection. Rows also depend on the role and settings. Not built |
| Generate only the rows of the relations that a key selects | Chosen. Nothing can become outdated |

The planner has no statistics for these tables, so it always prefers a lookup. Once an operator's lookups have cost about as much as all rows would, it
generates and indexes those.
