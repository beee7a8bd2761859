# A node that kept restarting on a failed disk was never replaced

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Writes to a member's disk failed. The node exited, and was restarted after 1 s, as the packaged unit does. After
290 restarts the pool had not replaced it, so a pair without a spare refused every commit beside an idle node.

**Cause.** Replacement knew only silence, and each start answered for some tens of milliseconds before its first write failed.

**Fix.** `RestartTracker`. After four starts of which none has had the sessions at an age of 5 s, the time since the node last
was in that state counts as silence. A start that has lasted 30 s does not count, because it may be copying much data; a loop with
longer rounds is caught in the first 30 s of one.

Counting all the time in which a node is not ready was rejected, because it would replace a node whose copy takes longer than
`replacement_delay`, and then its replacement too.

A later tester (a model) repaired such a node and returned it to the pool. When the pair took it again, its old starts still counted, and it was retired at once.
A node's history now ends when it leaves the pair.

**Cost.** An operator who restarts a node four times within seconds, in a pair that has no standby meanwhile, gets it replaced.

**Tests.** `test_pool_replaces_a_node_that_keeps_restarting` and `test_repaired_node_stays_in_the_pair_that_its_restarts_made_it_leave` in `tests/fault/test_stalled_nodes.py`, and `RestartTrackerTest`.
