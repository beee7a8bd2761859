# An operand that always fails showed whether a view hides a matching row

**Found by** the author of [hidden-row-errors.md](hidden-row-errors.md) (a model).

**How it showed.** `WHERE code = 'x' AND id > 1 / $1` with `$1 = 0` failed exactly if a row had that code, even a hidden one. So did a failing
subquery, an invalid regular expression, and a division on another table that was joined between the view's tables.

**Cause.** Only an expression that read the view's columns counted as able to fail. But whether any expression runs can depend on a hidden row.

| Option | Result |
|---|---|
| Count every constant operand as fallible | `created > now() - interval '1 day'` would keep a view from merging, and change the order of conditions in all queries |
| Evaluate all constant operands when the statement starts | Fails `$1 = '' OR id = $1::int`, and subqueries under a false `CASE`, which PostgreSQL accepts |
| Evaluate them when their query starts, in PostgreSQL's order of folding | Chosen, for statements that read a view |

**Fix.** `constant_operands.h` builds that check. Anything else in the join that can fail, whichever columns it reads, keeps a join view from merging.
My first version counted every regular expression as fallible, which moved it behind the cast that it guards; `evaluation_order.txt` caught that.
It also entered the branches of `CASE`, and an independent tester (a model) showed that `WHEN $1 = '' OR price IS NULL` then no longer guarded
`$1::int`. Operands in such branches now count as fallible instead.

**Cost.** Constant operands are evaluated twice, and can now fail a query on a view that has no rows. More queries use prefilters. Not timed.

**Test.** `test_an_operand_that_always_fails_does_not_reveal_a_hidden_row`.
