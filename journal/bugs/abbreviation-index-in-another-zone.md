# A session in another zone computed the entries of an index on an abbreviation again

**Found by** an independent tester (a model), as a regression of [the session's abbreviations in unique indexes](stored-expressions-ignore-session-zone.md). Reading found the concurrent build's case.

**How it showed.** Rows were written in `Asia/Shanghai` under a unique index on `departure AT TIME ZONE 'CST'`. In `UTC`, `holdfast_check_table` gave XX002. An update of another column
moved the row's entry, which gave 23505 or later admitted a duplicate. A transaction in `UTC` that deleted a row during `CREATE UNIQUE INDEX CONCURRENTLY` left its entry behind, which caused 23505.

**Cause.** All three assumed that every session computes the same key from a row.

**Fix.** An update that changes neither the row's key nor a column of the index keeps the entry. The check compares the count and a checksum of the rows that the entries refer to.
A transaction that does not find the computed old entries in a new index scans it once for those rows.

Another tester (a model) found two gaps in that scan. It also replaced the entry of a row whose indexed columns were unchanged, which admitted a duplicate. And it missed a row that satisfied the predicate only in the
zone of the build. The catch-up now keeps the first, and scans for the second.
That change left both zones' entries for a row that was deleted and inserted again, as a third tester found. Such a row is now scanned for too.

**Cost.** That scan. The check does not verify the keys of such an index, because the writer's zone is not stored.

**Tests.** `tests/sql/scripts/abbreviations_across_sessions.18.sql`, `test_entries_of_a_build_in_another_zone_are_replaced` and the test after it, and `ComparesTheRowKeysOfAnIndexOnAZoneAbbreviation`.
