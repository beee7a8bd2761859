# A clone of a disk replaced a member that still served

**Found by** an independent tester of failover (a model).

**How it showed.** Both members were cut off. A block-level clone of the primary's disk started on another machine, beside an empty node
with the standby's name. The two recovered the pair, and both pairs sold the same seat.

**Cause.** Holding the member's data directory counted as proof that the member had ended. A block-level clone has the same inode and
creation time, and its configuration has the same `machine`.

**Fix.** The record also has a hash of each member's `peer_address`, and the directory counts only at that address. A record of an earlier
release has no hash, and is treated as before until the next role change.

**Still open: a clone with the same address and hardware id.** To the voters, two exact clones equal two rebooted members, which must resume by themselves.
The silent originals equal members without a third voter, which must commit. No message passes between the two sides, so no detection is possible, as an
independent tester (a model) has confirmed. Prevention is possible, by a confirmation whenever both members have rebooted, or by a third voter in each commit. The present
choice trades that for unattended recovery from a power failure. `test_clones_do_not_commit_although_their_originals_are_silent` is expected to fail.

A further review (a model) checked this against the promises, and it holds. Two members must commit without any other process, so the originals cannot stop. All voters must recover from
a power failure without an operator, so their clones cannot wait. A lease would need the originals to reach a third machine. A counter in the hardware would tell a clone from a reboot, but a
clone of a virtual machine copies that too. One case is now caught: clones that were taken after the originals had lost all other voters for 1 s [wait for a confirmation](../old-disks.md#generations).

**Cost.** If the only member, or both members, change their addresses after a crash, the pair needs `holdfast promote --force`. After an
orderly stop it does not.

**Tests.** `TransitionsTest.CloneOfTheDataDirectoryAtAnotherAddressNeedsAForcedPromotion`, and
`test_data_directory_at_another_address_does_not_replace_the_only_member`.
