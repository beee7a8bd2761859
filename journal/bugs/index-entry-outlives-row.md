# An index kept the entry of a deleted row if its function's result had changed

**Found by** an independent tester (a model) of routines.

**How it showed.** With a wrongly `IMMUTABLE` function of the time zone, `count(*)` counted a deleted row, and its unique key stayed taken. The same
deletion could erase the unique entry of another row.

**Cause.** A write computes the old entry again, and erased that key without looking at it.

**Fix.** For an index that calls a routine, the writer checks that the computed entry belongs to the row. Otherwise it scans the index for the row's
entries. If only the predicate calls one, it looks the entry up whatever the predicate says. An error instead would have made the row undeletable.

**Remaining.** If the predicate has become false and the keys are expressions, which it may protect from errors, the entry stays. So do tokens of an
inverted index that the function no longer yields, if it yields no new one. Finding them needs a scan at each write. `REINDEX` removes them.

**Cost.** One more read for each old entry of such an index, and a scan of the index for each row whose key has changed.

**Test.** `tests/sql/scripts/changed_index_functions.18.sql`.
