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

Two cases remained, which reading found: an orphaned entry counted for an exclusion constraint, and for a unique index if a later row with the same primary key failed the predicate.
`ON CONFLICT` then updated that row. No test at the conflict can tell such an entry from a live one whose key and predicate have both changed. So these indexes now
have a reverse entry for each entry, from which a writer reads the old one, and the erasure of orphans is gone. I had thought that this needs a second tree. A key prefix
that no value has does it in the same tree, so builds, rollbacks and the moves of shards need nothing new. A new revision rebuilds the stored indexes, which removes their orphans.

**Remaining.** An inverted index can keep a token that its function no longer yields, which changes no result. `holdfast_check_table` reports it, and `REINDEX` removes it.

**Cost.** One more read for each old entry of such an index, and a scan of the index for each row whose key has changed. If both a key and the predicate call a routine,
the index has twice the entries instead of that scan, and ranges, lists and `ORDER BY` do not use it.

**Test.** `tests/sql/scripts/changed_index_functions.18.sql`.
