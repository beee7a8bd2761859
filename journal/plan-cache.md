# Statement and plan caches

## Problem

Parsing and planning a point query costs 15 to 24 µs here, and running it about 1 µs. `pgbench -M
simple` and psycopg2 put values into the text, so a cache by exact text never hits for them. Every
`FETCH` after a takeover also starts from the text of its `DECLARE`.

## Options

| option | cost of a hit | verdict |
|---|---|---|
| exact text only | one hash | kept as the first level; useless for literals |
| `pg_query_normalize` or fingerprint | a full parse, and it returns no literal values | not built |
| own scanner that removes literals | 0.2 to 0.8 µs | chosen |

## Why a shared plan cannot change an outcome

- The scanner declines whatever only the lexer should decide: comments, dollar quotes, prefixed or
  continued strings, and the two numbers whose type depends on their sign. The shape records each
  literal's class, because the class decides its type.
- The scanner does not know which tokens are values. It offers every token to the planner, which
  binds some as parameters. The rest (`ORDER BY 1`, `numeric(10,2)`, a partial index's predicate)
  must match literally. A shape keeps up to 8 plans.
- Whether a minus sign belongs to a number is also the planner's answer: both locations are offered.
- A plan is always made from the statement's own text, never from the shape's first syntax tree, so
  error positions are right. If a literal is invalid input for its type, the statement is planned
  again without parameters, and the binder reports it.
- A plan holds the catalog entries that it read, and is compared with the statement's own view of
  the catalog. So DDL invalidates nothing explicitly, and uncommitted DDL and old snapshots need no
  special case. While the catalog is stable, that comparison is one integer.

Text that hit by shape is not added to the exact cache, where it would only evict text that recurs.
All three caches are LRU and share 128 MiB, by estimated size. Text above 16 KiB is not cached.

## Measurements

`sql_benchmark DIRECTORY 200`, in µs for three rounds, with fresh literals in every statement. The
three binaries ran at the same time on a 32-core AMD EPYC virtual machine at a load average of 35 to
50, so rounds differ by up to 2x.

| statement | no cache | cached plan, new executor | cached plan and executor |
|---|---|---|---|
| point SELECT, snapshot | 24.0, 15.1, 17.7 | 1.83, 1.16, 1.11 | 0.59, 0.60, 1.22 |
| point SELECT, locking | 19.3, 14.2, 25.3 | 2.88, 1.95, 1.79 | 1.34, 1.34, 2.56 |
| point UPDATE | 34.0, 37.8, 59.4 | 5.29, 5.60, 9.17 | 3.54, 3.98, 6.76 |
| lookup join of 4 rows | 46.6, 62.8, 75.0 | 4.90, 5.25, 5.02 | 6.41, 7.81, 3.77 |
| `parse_script` of the point SELECT | 4.78, 2.64, 2.62 | 0.32, 0.19, 0.18 | 0.18, 0.19, 0.44 |

The first two columns come from setting `kMaxCachedTextSize` to 1 and `kMaxIdleExecutorCount` to 0.
By the best rounds, the caches gain about 10x or more. Reusing the executor gains about 0.5 µs on a
point SELECT and 1.7 µs on a point UPDATE; on the join it is lost in the noise.
