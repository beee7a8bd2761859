# Binder and planner

## Problem

One engine thread has a few microseconds for each booking statement, so planning has to happen once
for each statement shape, also when a client sends literals. Under SERIALIZABLE a scan locks the
range that it reads, so a poor plan also blocks other sessions. There are no column statistics, only
each tree's entry count. Beyond that, no ordinary query may be quadratic.

Only the chosen designs were built. The alternatives below were rejected by reasoning, not by
measurement.

## Decisions

**One slot array.** Every column and intermediate result of a statement has its own slot. A
correlated subquery, LATERAL and an index lookup in a nested loop all just read a slot, and a node
that does not buffer copies nothing. The alternative, a tuple for each node, needs a projection at
each join and a parameter mechanism besides. The price is a rule that the planner must respect: a
node may not overwrite slots of an input that is still streaming. That is why an aggregate and an
UPDATE write slots of their own, and why a query that locks rows never uses a right hash join.

**Subqueries import outer values.** An expression subquery reads only its own parameter slots, and
the outer values are arguments of its expression. Grouping checks, view merging and predicate
pushdown then see every dependency in the expression tree and never descend into a subquery.
Decorrelation substitutes the arguments back. A correlated CTE or a work table has a dummy slot that
its readers import, so the same analysis tells when a hash table or a subquery result can be reused.

**Literals become parameters until something depends on their value.** The binder binds each listed
literal as a parameter that remembers its current value. A comparison that relies on that value (a
select item against a GROUP BY key, an expression index, a partial index's predicate, a LIKE prefix)
marks the literal, and the statement is bound again with it as a constant. A syntactic rule, such as
"no literal in the select list of a grouped query", is simpler but cannot know the table's indexes.
For a partial index the literal is marked even when the proof fails. Otherwise the plan cached for
`state = 'paid'` would be reused for `state = 'open'` and never use the index.

**Left-deep joins, two methods.** The search is dynamic programming over sets of relations, cut to a
beam above 7 relations. Index nested loops and hash joins both keep the order of their outer input,
so the only order to track is whether the first relation provides the requested one. There is no
merge join.

**Rules where estimates are unreliable.** Distinct counts are inferred from indexes: each of the k
columns of a unique index on N rows has N^(1/k) values. That can be wrong by orders of magnitude, so
three rules bound the damage:

- A nested loop is considered only if a join condition restricts an index, if LATERAL requires it,
  or if the outer input provably has at most one row. Anything else is a hash join.
- A table counts as having at least 1,000 rows, so a plan made while it was empty uses its indexes.
  A cached plan is replaced when a table's size changes by a factor of 4.
- A correlated subquery that compares an unindexed column with an outer value is planned as a
  one-row hash join whose table survives restarts. This covers scalar subqueries and EXISTS under
  OR. [sql-oracle.md](sql-oracle.md) explains why it has no size bound.

**A semi-join may come first.** `UPDATE t ... WHERE id IN (SELECT ... LIMIT 1 FOR UPDATE SKIP
LOCKED)` must not scan and lock all of `t`, so the distinct keys of the subquery can drive an index
lookup.

**Constant folding ignores data errors.** A call that fails with class 22 stays in the tree and fails
only if a row reaches it. PostgreSQL raises `1 / 0` while planning even for an empty table. Here a
literal and a parameter behave alike, which the plan cache requires.

## Wrong guesses

- `INTERVAL '2' DAY` was first bound as text input followed by the type modifier, which reads the
  number as seconds. The modifier has to reach the parser.
- The second pass first ran only after a successful first one. But ON CONFLICT with an expression
  key can fail in the first pass, because the stored key has folded constants where the statement has
  a cast of a parameter. That error now triggers the second pass too.
- `check_stack_depth()` does not cover destructors. Trees that are built in a loop (shared operands,
  windows, converted subqueries) needed limits of their own.
- Subqueries were first equal only to themselves, which rejected a subquery that is repeated in the
  select list and in GROUP BY or ORDER BY. They are now compared by structure.

## Verification

`tests/unit/sql/generate_planner_queries.py` produces random nested joins, subqueries, set
operations and UPDATE ... FROM over tables with NULLs and several kinds of index. Seeds 1 to 6 with
2,000 statements each and seeds 7 to 14 with 3,000 each gave PostgreSQL 15's output for every
statement, under READ COMMITTED and under SERIALIZABLE. The first 200 of seed 1 run as a unit test.

With 2,000 services (16 million seat rows), all queries of `bench/workload/check.sql` complete within
a memory limit of 256 MB. The grouping of `seat_legs` streams in primary key order.

## Known weaknesses

- A correlated subquery without a usable index is quadratic if it has no equality.
- Columns that are far less selective than their index suggests can lead to an index scan where a
  sequential scan would be faster.
