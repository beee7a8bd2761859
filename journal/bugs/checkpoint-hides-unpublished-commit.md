# A late standby overwrote the last copy of a commit that its checkpoint covered

**Found by** `LateStandbyOfALostEpochStopsThePrimary` in a build with Clang, whose random choices differ. With GCC, 5 of 160 other seeds failed.

**How it showed.** Both former members had returned to old disks, and the operator had confirmed them. The standby that came back later had an acknowledged commit, and should have stopped the pair. It copied the primary's data instead.

**Cause.** A node learned its last commit record from the WAL after its checkpoint. If a checkpoint started between a commit and the record of its publication, and a power failure took that record, neither showed the commit.

**Fix.** The scan starts at the checkpoint's published LSN. Taking the checkpoint's own LSN as a possible commit would be simpler, but would stop a pair for a node that had only recovered alone.

My first version failed the start if that WAL was damaged, although the replay does not need it. An independent tester (a model) saw that by reading, and `test_damaged_wal_before_the_checkpoint_does_not_prevent_a_start` shows it.
The second left the damage recorded, so that both members could give up their roles at once to replace their data; that test failed in about one of ten runs. The scan now only warns.

**Cost.** A start also reads the WAL from the last publication to the checkpoint. If that segment has been recycled in the same few milliseconds, the commit stays hidden.

**Test.** `LateStandbyWithTheCommitInItsCheckpointStopsThePrimary`, of whose 8 seeds 7 failed. It and the first test now pass with 168 seeds each.
