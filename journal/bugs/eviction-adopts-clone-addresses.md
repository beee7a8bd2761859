# Open: after an eviction, registered clones can stop both originals

**Found by** `test_copies_that_register_first_do_not_stop_the_originals`, once, at a load average of about 150.

**How it showed.** Clones of both members had registered in etcd while the originals were cut off from it. When the links returned, the primary evicted its standby, which had received nothing for a moment.
It then logged "changing the voters: adding [node1, node2]", and both originals exited because a node of their name was running. The clones refused to serve, so nothing was lost.

**Cause, by reading.** `PairMaintainer::repair_arbiters` takes a voter's address from the directory if a node answers there, and does not ask whether that node is the voter's running process.

**Not fixed.** It changes how voters are replaced, which needs the simulator first. No test provokes the eviction at that moment.
