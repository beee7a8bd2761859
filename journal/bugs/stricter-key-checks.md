# New checks refused views and conflict targets that the last release accepted

**Found by** an independent tester of the planner (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A stored view with `DISTINCT code ... ORDER BY code::bpchar` failed with 42P10 | Keys are now compared with their types | A stored view keeps the former comparison |
| 1,700 repetitions of one `GROUP BY` item failed with 54011 | The limit counted items | It counts distinct keys, and spares stored views |
| `ON CONFLICT ... WHERE` with a long `IN` list failed with 42P10 | Two equal lists used up the proof's quadratic budget | Equal operands are recognized first, at linear cost |

**Tests.** The last two tests of `tests/sql/test_large_conditions.py`. The first row has none in the suite, since this release cannot store such a view.
