# Expressions were merged or kept apart by their shape alone

**Found by** an independent tester of queries (a model); the last row was a known difference.

| How it showed | Cause | Fix |
|---|---|---|
| Two `array_agg(gen_random_uuid())` were equal, and two `unnest(ARRAY[nextval(...)])` gave one number | Equal aggregate, window and set-returning calls shared a slot, even if volatile | Each volatile call has its own. A key that repeats an output as a whole still stands for it |
| A query returned 9 rows instead of 3 after another with different literals | A cached plan kept two expressions apart, which is wrong if evaluating twice differs from once | Literals in such comparisons stay constants |
| `GROUP BY code, code::bpchar` had one key | Slots were compared without their types | `are_keys_equal` also compares the type families |
| A function in `FROM` with a volatile argument ran at each scan if it read a column of an outer query | Only arguments without columns were kept | A correlated CTE keeps them for each row of that query |

`SELECT DISTINCT sum(random()) ... ORDER BY sum(random())` must still match. Sharing calls only inside keys
would pick the wrong one of two outputs. So the binder remembers which calls repeat, and compares whole keys with that in mind.

The new generator showed that PostgreSQL 15 does share equal volatile window and set-returning calls in some plans: inside a larger
expression, or above a sort. Holdfast evaluates them separately there too, and the generator leaves those forms out.

**Cost.** Statements with two volatile expressions of one shape get a plan for each set of their literals.

**Tests.** `tests/unit/sql/scripts/equal_expressions.txt` and `test_expressions_are_evaluated_as_often_as_in_postgres`.
