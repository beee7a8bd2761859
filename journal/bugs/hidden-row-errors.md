# Errors still revealed the rows that a view hides

**Found by** an independent tester of the planner (a model), after the fix in [early-evaluation.md](early-evaluation.md).

| How it showed | Cause | Fix |
|---|---|---|
| A cast in a `LATERAL` subquery failed on a hidden value | Reversing the list of conditions also reversed sibling inputs | Each is inserted before those of its ancestors |
| `LIKE 'sec%\'` failed exactly if a hidden value had that prefix | `LIKE` counted as unable to fail, but the matcher notices the trailing escape late | Only a constant pattern without one counts so |
| `FOR UPDATE OF` another table removed the barrier | Any locked table of the merged query counted | Only locking the view itself does |

**Left open**, found while fixing these: in `code = 'x' AND id > 1 / $1`, the division reads no column, but runs only if a row passes
the first test, even a hidden one. Counting it as fallible is not enough, since a join evaluates an index bound for each outer row.
[failing-operand-reveals-hidden-row.md](failing-operand-reveals-hidden-row.md) has the later fix.

**Cost.** A `LIKE` on a join view now takes the path of [view-condition-scans.md](view-condition-scans.md). Not timed.

**Test.** `ViewConditionsTest.NoConditionFailsOnARowThatAViewHides`.
