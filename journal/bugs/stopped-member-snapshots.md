# Snapshots of members that had stopped in order hid later commits

**Found by** an independent tester (a model), in 3 of 3 runs.

**How it showed.** The arbiter of three voters was down. Both members stopped in order and were copied. They restarted, committed, and later returned to those copies. The pair served without the commit and without an error.

**Cause.** The record of an orderly exit skipped the check of [generations](../old-disks.md#generations), because no commit follows it. But the two members alone can choose a successor of that record.

**Fix.** The check is skipped only if the members and the absent voters are no majority. Then a voter that answers knows any successor.

**Cost.** Members of three voters that outlive the third by 1 s, stop in order and both reboot need `confirm-recovery`, as after a power failure. So can members of five voters while a voter is absent.

**Still open** if the nodes stop one after the other. The last one has no quorum, so its exit is recorded after the reboot, together with the voters' new continuity ids. The only member then sees no rebooted data node, and skips the check.

An attempt counted every data node as rebooted after an exit. That made the tester's runs wait, but failed `NodesThatStoppedInTurnMoveToOtherMachines` in 3 of 4 seeds: three nodes that stop in turn and move have the same disks as such snapshots.
Each such shutdown would then need an operator, so it was undone.

**Tests.** `StoppedMemberSnapshotTest`. `test_snapshots_of_members_that_stopped_in_turn_need_a_confirmation` is expected to fail.
