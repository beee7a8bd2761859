# After an eviction, registered clones stopped both originals

**Found by** `test_copies_that_register_first_do_not_stop_the_originals`, once, at a load average of about 150.

**How it showed.** Clones of both members had registered in etcd while the originals were cut off from it. When the links returned, the primary evicted its standby, which had received nothing for a moment.
It then logged "changing the voters: adding [node1, node2]", and both originals exited because a node of their name was running. The clones refused to serve, so nothing was lost.

**Causes.** The first guess was the change of addresses, which is a bug but stops nobody: the primary took a voter's address from the directory if any node answered there.
The exits had another cause. Of two processes with one name, that with the higher epoch kept it. A clone hears of an eviction from the arbiters, and can do so before the original's agent does.

**Fix.** An epoch counts first only for a process that the pair has accepted: a member, one with the volatile state, or one whose continuity id the record names.
The primary changes a voter's address only to the one at which its own link reaches that voter.

**Tests.** `test_copy_that_learns_of_an_eviction_first_does_not_stop_the_original` and `test_primary_keeps_the_address_of_a_voter_whose_copy_has_registered`.
