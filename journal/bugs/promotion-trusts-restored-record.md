# After a restore of etcd, promoting one member published a refused commit

**Found by** an independent tester of the operator's tools (a model), as a gap in [an earlier fix](promotion-misjudges-last-commits.md).

**How it showed.** The primary evicted its standby and refused a commit that the standby had logged. The primary's machine was lost, etcd returned
to a snapshot from before the eviction, and `promote --force` published the commit, unless the operator had added `--restored-etcd`.

**Cause.** The command took the record for the latest unless it was told otherwise. The member's disk and the record are the same whether
the commit was acknowledged, or refused in an epoch that etcd has lost.

| option | outcome |
|---|---|
| Always roll such commits back | Rejected. It loses acknowledged commits in the ordinary case, in which etcd is intact. |
| Store etcd's cluster id and Raft term in the record | Rejected. `etcdctl snapshot restore` can give the same id, and starts the term again, so both can match. |
| **Ask etcd since when it runs, and refuse to guess otherwise** | Chosen. |

**Fix.** A restore and `--force-new-cluster` both restart etcd. So the record is current if one member serves it in a linearizable read, and its
`process_start_time_seconds` precedes the record's write time. Otherwise etcd may have been restored or only restarted. If the log may then have a
commit that neither a record nor a witness confirms, the command fails, and asks for the other member, `--intact-etcd` or `--restored-etcd`.
If it has none, the promotion proceeds, and the report says `MAY BE LOST`.

A tester of the fix (a model) found that a deposed primary, which was stopped only after etcd had been forced into a new cluster, renewed the write time when it
recorded its exit. A node that may have missed an epoch now leaves that time alone (`OutdatedRecordTest.ExitOfADeposedPrimaryKeepsTheWriteTime`). A member that keeps running
can also evict or take over on the outdated record, if every witness of the later epochs is lost. So the manual's commands now stop the nodes first.

**That case stays open.** Compare two histories, as the standby sees them. In one, the primary's machine and all of etcd lose power, and etcd returns; the standby must take over.
In the other, the standby is cut off and evicted, the others commit and are lost, and etcd returns from a copy of its disks from the time of the cut. The standby receives the same messages
in both, so every rule that refuses the second refuses the first too, and a power failure would end all sessions and need an operator.
Only `--force-new-cluster` leaves a trace, a shorter member list. A check of that list was not built: it would miss a copy of the disks, and a write that is already being repeated,
and would stop failovers after an orderly removal of members.
`test_member_that_keeps_running_does_not_continue_from_an_outdated_record` is expected to fail.

**An earlier record in a running etcd** passed for current at first, and the report said that no commit is lost. The command now also reads the key's earlier versions, back to the first with
another epoch or position. If that is a later one, the record counts as restored. If there is none, after a compaction or a deletion of the key, it counts as after a restart of etcd.
A counter of versions in the record would survive a compaction, but every writer, including those of earlier releases, would have to keep it.

**Limits.** The comparison uses two machines' clocks, and each time has an error of 1 s. A writer whose clock is ahead makes a restart look earlier than the write, so a record
from the future of etcd's clock is not trusted (`test_record_from_a_clock_that_is_ahead_is_not_trusted`). A smaller difference than the record's age still passes.
It does not notice an etcd that resumes from a snapshot of its memory,
or several earlier records that are put back in their original order. The report names that reliance.

**Cost.** After a power failure that also restarts etcd and destroys a member, the operator may need one more option. So may one whose etcd does not serve `/metrics`,
or who promotes over an hour after the record's last write, when etcd has compacted its history.

**Tests.** `test_member_publishes_no_commit_that_a_lost_epoch_refused`, `test_one_member_keeps_its_last_commit`, `test_earlier_record_in_a_running_etcd_is_not_trusted`, and
`ForcedPromotionTest.LastCommitsOfOneMemberAreUndecidedAfterARestartOfEtcd`.
