# Three kinds of condition on a join view or EXCEPT still scanned and locked a whole table

**Found by** the author of [view-condition-scans.md](view-condition-scans.md) (a model), as the rest of that regression.

**How it showed.** At `SERIALIZABLE`, each of these one-row reads blocked every writer of the table.

| Condition | Cause | Fix |
|---|---|---|
| `id = substr(name, 2)::int`, across two tables of the view | The index key would have failed on a hidden row | The key is tested first. If it fails, a scan without it runs, so that a visible row still raises the error |
| `substr(name, 2) = (SELECT '1')` | A prefilter skipped subqueries, because their operators could not continue after an error | Operators can restart. An uncorrelated subquery or a CTE keeps its error and throws it again |
| `round(fare) = 1` on `EXCEPT` | Any function of a `numeric` might tell 2.5 from 2.50 | `equal_rows.h` lists the functions that cannot |

Treating a failed key as "no match" would have been simpler, but hides the error of a visible row.

**Cost.** Such a key is evaluated three times for each lookup, and each hidden row on which it fails costs a scan. A correlated subquery
runs twice for each returned row. None of this was timed.

**Tests.** `test_a_serializable_lookup_does_not_lock_an_unrelated_row` and `ViewConditionsTest`.
