# Snapshots of an only member hid its admission of a standby

**Found by** reading, and reproduced in the simulator and on real processes.

**How it showed.** A pair of three voters had only one member, and both data nodes got snapshots. The arbiter stopped, seconds before or after. The two data nodes were a quorum, so the second
was admitted and commits were acknowledged. Both returned to their snapshots, and all three voters agreed on the old record. The pair resumed without those commits, and without an error.
Five voters have the same hole if the one arbiter that voted for the admission is absent at the recovery.

**Cause.** Only a primary with a standby started [generations](../old-disks.md#generations), on the argument that the record of an only member names its last commit. It does, but that record may have a successor.

**Fix.** Every primary starts generations. A rebooted only member runs the members' check once for each other data node that has rebooted, with that node excluded from the witnesses.
It skips the check if those nodes, the absent voters and itself are no majority, because a successor of the record would then be known.

| option | why not |
|---|---|
| An admission needs a vote of a third machine | Two working data nodes could not commit while the arbiter is down. |
| Take the higher generation of the two nodes, as members do | A voter that was cut off passes its generation on to the restored node that is no member, which then looks current. |
| Count the other data node as a witness | It is restored too. |

**Cost.** The voters of a pair without a standby sync one block every 2 s. After a reboot of both data nodes, an only member needs `confirm-recovery` if it had outlived the arbiter by 1 s, or if its own disk is old.
The voter file is unchanged.

**What remains** is the window that two members have too.

**Tests.** `OnlyMemberSnapshotTest`, `FiveVoterSnapshotTest` and `test_only_member_on_an_old_disk_does_not_forget_an_admission`.
