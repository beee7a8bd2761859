# After a restore of etcd, two histories had the same epoch

**Found by** an independent tester of failover (a model).

**How it showed.** A primary was cut off and missed a takeover. The other nodes stopped, and etcd returned to a snapshot. The primary
found the record that it knew, and evicted its standby with the epoch of the lost takeover. When the standby returned, the logs seemed
to agree. It followed the primary and aborted on an invariant.

**Cause.** Only a recovery skipped a random number of epochs, and only one of 100,000.

| option | outcome |
|---|---|
| A random id with each epoch start | Not built. Positions are also in the record, in checkpoints, in backups and in the clients' notices, and each would need the id. |
| Skip epochs in every role change | Not built. It needs no clock, but the epoch would no longer count role changes, as operators and benchmarks assume. |
| Skip if the partner has been silent for 2 s | Failed. The tester's script takes over, commits and restores etcd in less time. |
| **Skip after a gap of 500 ms in what the node has heard** | Chosen. |

**Fix.** A node is up to date as of an echo from the partner that the record names, and stays so while etcd's answers are less than 500 ms
apart. Otherwise its takeover or eviction skips epochs, also if the gap begins while it repeats the write. The skip is at least a million,
which passes every lost history that skipped none, plus a random number below a billion. A forced promotion without a current record now
skips a trillion. What remains is two draws that nearly coincide.

A restore within 500 ms remained at first. But only two nodes can replace a record without a recovery, its primary and that one's partner, so it
suffices that they choose different epochs. The primary now always skips a random number between 100 and 10,100, and a takeover still adds one. That needs no clock.
The epoch no longer counts evictions, so two checks in the simulator count the records' epochs instead of subtracting them.

With distinct epochs the case still lost its commit without an error. The standby had died before it synced the publication, so its log
showed only a commit record, which it truncated. But commits need both members to have the start of their epoch. So a commit record in
an epoch that a later history lacks altogether now counts as a witness. One legitimate history has such a gap: the repair of an only
member from an older log. That recovery notes the epochs which it voids in the record.

The simulator's monitor took a jump of the epoch for a recovery, and so compared records that were not adjacent. It now checks every
adjacent pair in etcd's history.

**Cost.** Epochs are larger numbers after a restart, an eviction or an outage. The record has the optional field `voided_epoch`. The data files are
unchanged.

**Tests.** `OldDisksTest.EvictionOnARestoredEtcdDoesNotRepeatALostEpoch`, `EvictionRightAfterARestoreDoesNotRepeatALostEpoch`, `OrdinaryRoleChangesSkipFewEpochs`, and
`OnlyMemberTest.StandbyWithARefusedCommitFollowsARepairFromAnOlderEpoch`.
