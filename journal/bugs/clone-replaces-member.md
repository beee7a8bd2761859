# A clone of a disk replaced a member that still served

**Found by** an independent tester of failover (a model).

**How it showed.** Both members were cut off. A block-level clone of the primary's disk started on another machine, beside an empty node
with the standby's name. The two recovered the pair, and both pairs sold the same seat.

**Cause.** Holding the member's data directory counted as proof that the member had ended. A block-level clone has the same inode and
creation time, and its configuration has the same `machine`.

**Fix.** The record also has a hash of each member's `peer_address`, and the directory counts only at that address. A record of an earlier
release has no hash, and is treated as before until the next role change.

**Still open: a clone with the same address.** It and etcd are in exactly the state that follows a reboot, after which the pair must resume by itself.
The originals, if they lack only etcd, are in exactly the state of an outage of etcd, in which the pair must keep serving. Neither side can stop without
breaking one of these promises. The [lease](cut-off-pair-after-promotion.md) stops originals that have a spare and reach neither it nor etcd. A recovery could wait for
that lease to expire, but that would delay every recovery after a reboot by 3 s, and help only if the clones start within 2.5 s of the cut. It was not built.
`test_clones_and_their_originals_do_not_both_commit` is expected to fail.

**Cost.** If the only member, or both members, change their addresses after a crash, the pair needs `holdfast promote --force`. After an
orderly stop it does not.

**Tests.** `TransitionsTest.CloneOfTheDataDirectoryAtAnotherAddressNeedsAForcedPromotion`, and
`test_data_directory_at_another_address_does_not_replace_the_only_member`.
