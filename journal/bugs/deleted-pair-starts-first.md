# After a restore of an earlier release's snapshot, a deleted pair that started first kept its name for good

**Found by** an independent tester of [an earlier fix](names-in-earlier-snapshots.md) (a model).

**How it showed.** An earlier release took a snapshot, deleted a pair and created its successor. After the upgrade and a restore, the deleted pair's nodes started 1 s before the successor's.
The deleted data kept the name and accepted commits.

**Cause.** Both times with which the successor's claim is compared became the present: the record's `write_time` in the recovery, and then the name time that the primary set.

**Fix.** A node that has data but no claim sets a missing name time to the record's `write_time`, before it starts its replica. That is the last time at which the pair is known to have had the name.
The successor's claim is later, so the usual correction follows whenever the successor starts.

**Limits.** The deleted pair serves until then, like [one that was deleted while down](outdated-directory-names.md). Nodes that have a claim still set the present time, so a snapshot from the
seconds after an earlier release's write in a partly upgraded fleet is not covered. By reading, if 0.1.0 gives the name of an upgraded, deleted pair to a pair that has been stopped since before the other got it,
the deleted pair's nodes rename it to `NAME_outdated1`.

**Cost.** None was measured.

**Test.** `test_successor_renames_a_deleted_pair_that_starts_first_after_an_earlier_release`.
