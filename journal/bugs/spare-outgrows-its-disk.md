# A rejoining spare filled its disk, and then exited at every start

**Found by** an independent tester of histories (a model).

**How it showed.** On three equal disks of 260 MB, two clients updated and deleted whole tables. A restarted spare either exited with
ENOSPC during every later replay, or replayed its growing WAL every 2 s. Another spare stayed at 0 available bytes after the load.

**Cause.** Only members refuse writes. A spare that catches up appends WAL and copies pages while its checkpoint is postponed, so
that fits less and less. Each [reload](checkpoint-space.md) under load met another rollback.

**Fix.** A node that is no member and hears a primary treats its data as corrupt, and so copies the primary's, in two cases: a write
fails while its disk is full, or the undo of a rollback has kept every checkpoint from fitting for 10 s. The second needs a pair with a
standby, since the old files make room only if two nodes have their commits, and a newer checkpoint on the primary. Such a spare
reloads only once.

**Failed attempts.** The first version copied instead of each second reload. When the primary's checkpoint held the same undo, the
spare transferred all data twice every 2 s. The second kept calling the data corrupt after the primary had died. A tester of this fix
(a model) showed that recovery and `promote` then refused the only copy of every commit. The node now opens its files again as soon as
it hears no primary. The same tester found that after any forced promotion the files counted as superseded, and so were never removed;
the node now remembers the epoch in which its log ended.

**Cost.** While it waits for the copy, the node cannot become a standby, and `status` calls its data corrupt.

**Tests.** `test_follower_that_has_outgrown_its_disk_can_be_promoted`,
`test_spare_copies_the_data_if_its_own_outgrows_the_disk` and `test_spare_copies_the_data_if_its_rollback_waits_for_space`
in `tests/fault/test_disk_space.py`.

The last test failed twice, because it chose its spare before a restart of the cluster. When that node came back as the standby, the test filled a member's disk instead.
It now chooses the spare after the restart, with the same load and assertions.
