# A lookup through a join view or EXCEPT scanned and locked whole tables

**Found by** an independent tester of the planner (a model), as a regression of the fix in [early-evaluation.md](early-evaluation.md).

**How it showed.** `WHERE substr(code, 2) = '5'` on a join view ignored its expression index, and any condition on `EXCEPT` ignored
all indexes. At `SERIALIZABLE`, a read of one row then blocked every writer of the table.

**Cause.** A condition that can fail stayed above the view, and no condition entered `EXCEPT`.

| Option | Result |
|---|---|
| No barrier for a role that may read the tables | Roles share cached plans, and the owner's queries would again fail on hidden rows |
| Count an indexed expression as unable to fail | Misses partial indexes, time casts, and a filter on a small table that drives lookups in a large one |
| Push down a copy that only selects index ranges | Misses that filter too, and cannot split an `OR` into scans |
| Push down a copy that is true when it fails | Chosen. The condition itself still runs above, and raises the error for a visible row |

**Fix.** `prefilters.h` builds the copy. `EXCEPT` gets it in both inputs, without the parts that could tell 2.5 from 2.50. A view that
is not merged also gets the requested order and the row goal.

**Cost.** Such a condition is evaluated twice for each returned row, and throws an exception for each hidden row on which it fails.
Neither was timed. [prefilters-without-indexes.md](prefilters-without-indexes.md) covers the conditions that this left without an index.

**Test.** `tests/sql/test_view_prefilters.py`.
