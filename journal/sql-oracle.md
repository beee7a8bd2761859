# PostgreSQL as the oracle, and the plans that it showed to be slow

## Problem

The SQL layer's tests replayed transcripts that its own authors chose. They ran inside one process, so they never met
the wire protocol or binary values, and they rarely repeated a statement with other literals.

## Design

The generator emits shapes with literal markers. Each shape runs three times with fresh values, either as text, which
exercises the plan cache, or as a prepared statement. Binary parameters are encoded by PostgreSQL itself.

SQL leaves much to the plan, and each such freedom is a false alarm unless the generator avoids it:

| Freedom | Treatment |
|---|---|
| Whether a failing expression is reached | Queries on tables use only expressions that cannot fail. Those that can are tested alone, on edge values. |
| Which of `1.0` and `1.00` represents a group | Equal values of a domain have one text. |
| Ties under `ORDER BY` and `LIMIT` | Only the sort keys are compared. Appending all columns to the keys would be simpler, but then no index could provide the order. |
| Which row of a write violates a constraint first | Classes 22 and 23 count as equal for such writes, and only one-row updates change unique keys. |

The schema is read back from PostgreSQL's catalog before each step, so the generator needs no model of DDL or rollback.

## Results

384 table seeds (318,941 statements, of which 53,564 were errors on both servers) and 200 scalar seeds (133,403
statements) ran after the fixes below. One outcome differed: PostgreSQL raised an error in a constant that Holdfast never
had to evaluate. 60 more table seeds (50,738 statements), which included COPY, had no difference.

Faults found:

- `GROUP BY coalesce(varchar_column, 'x')` failed with 42803 when the same expression was also used as text.
  Relabeling changes a node's type in place, and expression equality compared that type.
- `'[]' #- '{a}'` raised an error, `extract(second FROM date 'infinity')` did not, and `'2024-02-03 04:05'` was
  accepted as an interval.

The plan cache was the prime suspect, and had no fault.

The oracle was wrong twice. PostgreSQL 15 compares `timestamp` with `timestamptz` inside a B-tree as if the cast kept
the order. It does not in the hour that daylight saving skips: an index scan lost a row that a filter returns, and a
merge join failed with "mergejoin input data is out of order". The oracle therefore runs without those plans.

## Plans

CPU milliseconds of the primary for the queries of `tests/sql/time_queries.py` at 1,000,000 rows. The builds alternated,
three runs each, on an overloaded machine.

| Query | Before | After | Change |
|---|--:|--:|---|
| `OR` on two indexes | 63 to 67 | 0.3 to 1.0 | One scan for each branch |
| `timestamp` < `timestamptz` | 161 to 237 | 0.3 to 0.8 | Bounds in local time |
| `LIKE` with a computed prefix | 13 | 0.2 to 0.8 | Bounds computed at the start of the scan |
| Keyset page | 274 to 276 | 0.3 to 0.8 | Bounds on several key columns |
| `IN` on an unindexed column | 339 to 400 | 125 to 129 | The semi-join hashes its smaller, outer input |
| Unindexed correlated subquery, 50 outer rows | 2,163 to 2,368 | 644 to 652 | Hashed at any size |
| Join and group | 1,015 to 1,036 | 534 to 754 | Three dependent loads in a probe instead of seven |

The alternatives below were rejected by reasoning, not by measurement.

**OR.** Each branch's scan filters out the rows of the earlier branches. A set of row keys, like PostgreSQL's bitmap, needs
memory and a new operator. The filters grow with the square of the branch count, hence the bound of 32.

**Mixed time types.** Converting the value to local time and comparing exactly would repeat PostgreSQL's error. The bound
takes the most extreme offset within two days, and the original condition remains as a filter.

**Correlated subqueries.** The bound of 500,000 rows protected a query with one outer row from building a huge hash table,
and made all others quadratic. Estimates cannot tell the two apart, so the executor does: the first four probes scan the
input, and the fifth builds the table.

**LIKE.** The computed bounds alone changed nothing (11.5 ms): at a selectivity of 0.25, the planner preferred the primary
key's order. The estimate is now 0.005. The price is that a parameter such as `'%x%'` scans the whole index.

**Hash join.** It was the largest gap to PostgreSQL, and 75% of its profile was in the bucket search, the key comparison
and the walk to the first match. Keys of up to seven bytes now sit in the bucket, which doubles the bucket to 16 bytes, and
the first row of a key is stored at the key's index. The two changes were measured only together. Grouping by 100,000 keys,
which uses the same table, did not gain (271 to 398 before, 423 to 432 after, and 415 to 432 in the oldest build).

**jsonb containment.** Objects are now merged in key order instead of through a map for each row. That took 257 ms, against
322 and 324 in earlier runs that did not alternate with it. It remains slower than PostgreSQL's 162 ms, because jsonb is stored as text.

## Query times on a shared machine

Median of five runs in milliseconds, on a 32-core AMD EPYC that was overloaded with other work, so times vary by a factor of two
between runs. PostgreSQL 15 had fresh statistics, and no parallel workers or JIT.

```
PYTHONPATH=python:tests/support python3 tests/sql/time_queries.py 10000 1000000
```

| Query | Holdfast, 10,000 rows | PostgreSQL | Holdfast, 1,000,000 rows | PostgreSQL |
|---|--:|--:|--:|--:|
| Join for one customer | 0.65 | 0.61 | 0.50 | 0.83 |
| `OR` on two indexes | 0.19 | 0.38 | 0.23 | 0.57 |
| `timestamp` < `timestamptz` | 0.17 | 0.15 | 0.21 | 0.31 |
| `LIKE` with a computed prefix | 0.13 | 0.37 | 0.73 | 27.2 |
| Keyset page | 0.31 | 0.55 | 0.42 | 0.45 |
| Latest 20 with a join | 0.34 | 0.69 | 0.61 | 1.0 |
| `IN` on an unindexed column | 1.8 | 3.8 | 132 | 413 |
| Unindexed correlated subquery | 5.7 | 41.9 | 565 | 4,160 |
| `count(*)` | 0.88 | 1.1 | 47.0 | 72.2 |
| Sum by day | 3.1 | 4.6 | 210 | 598 |
| Join and group | 3.9 | 6.2 | 615 | 864 |
| Top 10 by an unindexed column | 3.6 | 3.6 | 123 | 166 |
| Sum for a common indexed value | 3.0 | 3.0 | 147 | 187 |
| Top 10 customers | 3.1 | 4.5 | 437 | 1,539 |
| `jsonb` containment | 3.0 | 3.8 | 257 | 162 |

## Calls that the generator does not make

Calling every signature of PostgreSQL 18's `pg_proc` with typed NULLs found 40 implemented names with missing overloads, which gave 42883
as if the caller had made a mistake. They now give 0A000. It also ended both members: `enum_last(NULL::anyenum)` matched its polymorphic
signature exactly, and so skipped the check that binds the type. No value can have a polymorphic type now. A further 231,000 calls,
operators and casts on 36 unusual values crashed nothing.

PostgreSQL keeps the rows of a function in `FROM` between scans unless a parameter changed. Buffering them in a CTE would do the same,
but a large series would then count against the memory limit. Every set-returning function here is determined by its arguments, so only the
volatile arguments are kept, as uncorrelated subqueries. A function that reads only a column from two levels up still runs at each scan.

A sort key is encoded before it is compared, so it cannot fail only when a comparison reaches a `json` field. It fails when it is encoded: with
42883 for the first field, and 0A000 for a later one, where PostgreSQL's outcome depends on the data.
