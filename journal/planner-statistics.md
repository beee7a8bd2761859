# Statistics without ANALYZE

## Problem

The planner knew only row counts, and assumed every indexed condition to be selective. In the first run of `bench/compare` (scale 0.02), the worst
query had 0.0067 of PostgreSQL 18's speed. Estimates must be current without `ANALYZE`, equal after a takeover, and specific to the values
of each execution of a cached plan.

## Options

| Option | Why not, or what it costs |
|---|---|
| Histograms in the catalog, from a background task | Stale after a load, which is when reports run. Adds a stored format, and catalog writes that invalidate plans. Not built |
| Counters maintained by each write | Work on the write thread, which limits the booking mix. Not built |
| Descents of the index, and samples in memory | Chosen. Nothing is stored or mirrored, because both members have the same rows. Planning reads pages |

`TreeEstimator` descends to both ends of a key range and derives its size from the positions on the two paths. A condition without an index is
evaluated on a sample of 2,048 rows from 256 leaves, so correlated columns and arbitrary expressions need no formula.

A plan records the counts that it was chosen for (`plan_assumptions.h`). Each execution measures them again with its own values, and takes
another plan if one differs by more than a factor of 3. A lookup by a unique key has no assumption, and so no added cost. A cursor mirrors its
encoded plan, so the standby never has to reach the same choice.

## Results

2 million rows, best of 3 on a machine with a load average above 60, PostgreSQL 18 after `ANALYZE`. In ms:

| Query | Holdfast | PostgreSQL |
|---|---|---|
| A page of a join of 7 tables, for a frequent value | 1.8 to 2.4 | 4.4 to 5.0 |
| A frequent value within one hour | 0.4 | 0.3 |
| The top rows by a prefix of an index | 0.3 | 0.4 |
| The top rows of a `UNION ALL` | 0.4 | 0.4 |

## What failed

- Sampling for every statement. After a takeover each worker sampled each table, which was 70% of 270 ms of added CPU time. A statement is now
  planned without samples first, and keeps that plan if it is cheap.
- A skip scan under `LIMIT` enumerated and locked all its prefixes before the first row: 2.4 s instead of 1 ms at `SERIALIZABLE`.
- Estimates that depend on values would reveal, through `EXPLAIN`, rows that a view hides. They are not used for such a role.

## Open

Each worker has its own samples, and two statements can build the same one at once.
