# Two nodes with failed disks took turns in a pair, and kept a healthy node of the pool out

**Found by** an independent tester (a model) as a lead, and reproduced by a developer (a model).

**How it showed.** The spare and one node of the pool exited at their first write, and were restarted. For the 90 s of the test, the pair exchanged one for the other, and never took the second node of the pool.

**Cause.** A pair prefers its former nodes, which need no full copy, and a retired node that writes nothing answers like a healthy one.

**Fix.** The primary counts how often it has replaced each node. From the second time on, a node ranks behind those with fewer replacements. The counts are in memory, so a new primary tries each node again.

**Cost.** None was measured.

**Test.** `test_two_unusable_nodes_do_not_keep_a_healthy_one_out` in `tests/fault/test_stalled_nodes.py`.
