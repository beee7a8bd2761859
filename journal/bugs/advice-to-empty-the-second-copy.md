# `status` advised emptying the second copy of the data

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A member of a pair without a spare was away for 5 s, and was retired. While its replacement still copied the data, `status` advised emptying its directory.
After that, the loss of the primary's disk left no node with data.

**Cause.** The retired node compared its log only with the primary's.

**Fix.** The record must also name a standby, which has the whole log on disk. The advice is withdrawn when the pair loses its standby, though, by reading, not while etcd is unreachable.

**What remains.** The retired node does not rejoin by itself, so commits wait for the copy, [like those beside any backlog](backlog-on-a-members-link.md).

**Cost.** Without a standby and a pool node, the advice does not come. `pool reinstate` returns the node to its pair with its data.

**Test.** `test_retired_node_keeps_its_data_while_the_primary_has_no_standby`.
