# Grouping sets took different expressions for one key

**Found by** an independent tester (a model).

**How it showed.** `GROUPING SETS (a, a::bigint)` filled both columns. Beside the key `a = 1`, `NULLIF(a, 1)` changed. A REFRESH stored a constant
key in the total rows.

**Cause.** Keys were matched after lowering, which drops casts and expands forms into their operators. A constant key was found only by its address.

**Fix.** While the clauses after the grouping are lowered, a subexpression whose resolved tree equals such a key gets a wrapper that only this key
has. The first attempt also replaced constants inside expressions, which made `ROWS 1 PRECEDING` NULL beside the key 1; PostgreSQL replaces only
whole items.

**Test.** `tests/sql/scripts/grouping_set_keys.18.sql`.
