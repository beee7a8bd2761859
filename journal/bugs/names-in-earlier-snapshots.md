# After a restore of a snapshot that an earlier release wrote, a name served its former database

**Found by** the developer of [an earlier fix](name-claims-rename-healthy-pairs.md) (a model), as its known cost.

**How it showed.** A fleet was upgraded, pairs were renamed, and etcd returned to a snapshot from before the upgrade. The pairs kept their old names.

**Cause.** Such a directory has no name times. It looked like one that a node of the earlier release had just written, whose names are the latest.

**Fix.** The pair's record tells the two apart, because an upgrade and a rename each start a new epoch. A node whose copy of the record has a later epoch than
etcd's gives its pair, and the holder of its claimed name, the earliest time. The usual corrections follow. Only a primary sets a missing time to the present,
because a spare that has been down since the snapshot cannot see the restore.

An independent tester of the operator's tools (a model) found a gap: the earlier release had deleted the pair and created its successor, so neither had a later epoch of a
pair in the snapshot, and the deleted data accepted commits. Now the successor's nodes also give the holder the earliest time, if it has other data and the directory lacks a release of the
name that they have counted. The claim of a deleted pair does not count, because 0.1.0 drops the counts of a current directory.
Nor does a claim from before the holder's record was written: a further tester (a model) showed that a node which had missed its pair's deletion renamed the healthy successor, and ended its sessions
(`test_node_that_missed_its_deletion_does_not_rename_the_successor`). Ignoring retired nodes did not work, because a snapshot retires the successor's nodes too.

**Limit.** A pair whose nodes have no claim serves under its name [until its successor starts](deleted-pair-starts-first.md), like [one that was deleted while down](outdated-directory-names.md).

**Cost.** After an upgrade, a pair has no name time until its primary next reads the directory, within 10 s.

**Tests.** The tests `…_a_snapshot_of_an_earlier_release` in `tests/fault/test_outdated_directory.py`.
The test of a rename failed once although the logs showed the rename: it waited for one node, while `cluster status` still listed the other, which was starting, under the name in the gateway's cache. It now waits for both, and checks both.
