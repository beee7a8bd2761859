# A slot was lost although two nodes had its WAL

**Found by** reading.

**How it showed.** A spare copied the data, or restarted, while its disk was low, and so lacked the WAL of a slot. When it became the primary, it marked the slot as lost, and the other nodes then recycled their copies.

**Cause.** The primary judged the slot by its own WAL, and could read no other.

**Fix.** A sender reads the entries before the base of the local WAL from another data node, with the requests of the transfer that follows a data copy. The slot is lost only once the last status of every other data node excludes those entries.
A node that the primary has never heard counts as having them. A node that copies the data fetches that WAL from the peer whose WAL starts first, which need not be the primary.

Handing the role to a node with the WAL was not built, because it fails while that node cannot be the standby. [Fetching the WAL later](slot-wal-is-never-fetched.md) needs space that may never come.

**A second loss**, found by an independent tester (a model). At first such a node counted for only 5 minutes, so a rolling restart of the members lost the slot while the spare with its WAL was down.
It now counts until it returns or is no longer a voter. Meanwhile a slot whose WAL no node has is not shown as lost either.

**Cost.** A sender reads that part twice over the network, because it scans ahead for the publication. While only an absent node has it, the slot retains WAL and the stream fails with 57P03.

**What remains.** The WAL has fewer copies until the subscriber has read it, or the node has space for it. If the disks of all nodes that have it are lost, so is the slot.

**Tests.** `test_primary_reads_the_wal_that_it_lacks_from_a_peer`, `test_slot_is_lost_only_with_the_last_copy_of_its_wal`, `RemoteLogTest`.
