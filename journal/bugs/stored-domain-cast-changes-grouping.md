# A view with a cast from a domain gave wrong rows under `ROLLUP`

**Found by** an independent tester (a model), in [another fix](stored-query-loses-domain-cast.md). No release had the bug.

**How it showed.** With `p` of a domain over `int`, a view of `SELECT p::int > 1 FROM t GROUP BY ROLLUP (p > 1, p)` returned NULL for the wrong sets.
Other views failed with 42803 or 42702, or did not use an index on an expression.

**Cause.** A stored query has a node for a written cast to the base type, but none for an implicit one. Grouping keys and outputs of one name were compared with that node.

**Fix.** The binder skips the node everywhere, and both comparisons remove it first. The node only affects the query's text and whether a column is updatable.

**Remaining.** A cast inside a subquery still counts if that subquery is a grouping key.
PostgreSQL takes `p::int::bigint` and `p::bigint` for two grouping keys. Here they are one, with or without a view, as in the releases.
With `m` of a domain over `numeric(5,1)`, the output `m::numeric(5,1)` beside `ROLLUP (m::numeric)` gives 42803, which 38efb546 accepted. So does `m::numeric(6,2)`. Writing `m::numeric::numeric(5,1)` avoids the error.
`tests/sql/test_known_differences.py` has an expected failure for each of these two.

**Cause of the 42803**, from reading the code. PostgreSQL converts `m::numeric(5,1)` in two steps, to `numeric` and then to the modifier, so the output contains the key `m::numeric`.
Here the output is one cast of `m`. `mark_grouping_key` wraps the key in a `kLet` node, which the output lacks, so `apply_grouping` finds an ungrouped column.
38efb546 took `m::numeric` for `m`. It therefore also accepted `SELECT m ... GROUP BY ROLLUP (m::numeric)`, which PostgreSQL rejects, and returned wrong rows for `ROLLUP (m::numeric, m::numeric(5,1))`. Both match PostgreSQL now.

**No fix was built.** Removing the key's mark would restore those two differences. Marking the output in `lower_expression` would also mark a key `m::numeric(5,1)` and merge it with the key `m::numeric`.
A fix needs the two steps in the resolved tree, which views store.
The missing step also explains a wrong answer that 38efb546 has too: `SELECT m::numeric(5,1), m ... GROUP BY ROLLUP (m, m::numeric)` returns the value of `m` in the first column for the set `(m)`, where PostgreSQL returns NULL. That query has no test.

**Tests.** `tests/sql/scripts/grouped_domain_casts.18.sql` and `test_view_that_casts_an_expression_to_its_base_type_uses_the_index`.
