# A reinstated or promoted node shared a machine with another node of its pair

**Found by** two independent testers of the operator's tools (models).

**How it showed.** A retired node returned beside its replacement on the same machine, the healthy spare was retired, and one machine held both members.

**Cause.** `reinstate_node` skips the placement rules because a pair may need the data, and nothing restored them afterwards. A node that the primary had
not watched yet counted as the least silent.

**Fix.** `pool reinstate` refuses a conflict, and `promote` retires the conflicting nodes. After an automatic reinstatement, the primary retires a conflicting
spare, and a conflicting standby resigns. A surplus node is chosen only when each spare has been watched or one is silent.

**Tests.** `ReplacementTest`, and `test_returning_node_never_shares_a_zone_with_its_replacement` in `tests/fault/test_fleet.py`.
