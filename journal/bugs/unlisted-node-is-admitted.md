# A retired or replaced node was admitted, and then stopped the pair

**Found by** two independent testers of the operator's tools (models).

**How it showed.** A retired node without etcd, or a paused node whose name another had taken, became the standby. The first could not take over; the second
took over where no gateway reached it.

**Cause.** Any follower could be admitted, even one of which the primary had no status. A node never compared its address with that in the directory.

**Fix.** An admission needs a live status of that incarnation, which comes only from the address in the directory. A node reads the directory after a pause,
and exits if its name has another address.

**Tests.** `PartnerLossTest.RetiredNodeThatStillFollowsIsNotAdmitted`, and `test_replaced_node_exits_when_it_resumes_beside_its_namesake` in `tests/fault/test_fleet.py`.
