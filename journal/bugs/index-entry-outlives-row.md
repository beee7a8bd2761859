# An index kept the entry of a deleted row if its function's result had changed

**Found by** an independent tester (a model) of routines.

**How it showed.** With a wrongly `IMMUTABLE` function of the time zone, `count(*)` counted a deleted row, and its unique key stayed taken. The same
deletion could erase the unique entry of another row.

**Cause.** A write computes the old entry again, and erased that key without looking at it.

**Fix.** For an index that calls a routine, the writer checks that the computed entry belongs to the row. Otherwise it scans the index for the row's
entries. If only the predicate calls one, it looks the entry up whatever the predicate says. An error instead would have made the row undeletable.

A predicate that had become false still left the entry behind if the keys were expressions, or the index inverted. Keys without a routine are now computed
whatever the predicate says, and an error of their input means that there is no entry. A key's routine is not called like that, because the predicate may keep it from
running forever, and a scan for each row outside the index would be quadratic. Such an index can thus have orphaned entries, and its users allow for them: no scan of it
is index-only, and a writer erases a unique entry whose row is missing.

An independent tester (a model) found that this erased a live entry, and so accepted duplicates, if one statement gave a moved row's primary key to another row. The reads that
decide missed the command's own writes. They now see those.

The same tester found that an orphaned entry returned, updated and deleted a later row with the same primary key, because only a missing row identified an orphan.
A scan of such an index now tests its key conditions on the row. It also needs one value for each key, since a range could find the row twice or out of order. A writer erases
a unique entry whose row has its computed entry under another key.

**Remaining.** If both a key and the predicate call a changed routine, an orphaned entry counts for an exclusion constraint. It also counts for a unique index if a later row with
the same primary key fails the predicate: `ON CONFLICT` then updates that row. The writer cannot distinguish this entry from a live one whose predicate has become false.
`holdfast_check_table` reports it, and so it does a token that an inverted index's function no longer yields, which changes no result. `REINDEX` removes both.
A map from rows to their entries would end this, but needs a second tree in each such index, its builds and the moves of shards.

**Cost.** One more read for each old entry of such an index, and a scan of the index for each row whose key has changed. If both a key and the predicate call a routine,
ranges, lists and `ORDER BY` do not use the index, and each conflict evaluates both for the existing row.

**Test.** `tests/sql/scripts/changed_index_functions.18.sql`.
