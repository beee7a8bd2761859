# A gateway's second cut, or a lossy gateway's cut beside a healthy one, stalled for over 6 s

**Found by** independent testers of failover (models).

**How it showed.** A gateway lost both members and got its handover to the spare. 2 s later it lost both new members, and stalled for 7.8 s. One of two
gateways that lost 15% of its packets, and then both members, stalled for over 6 s.

**Causes.**

1. The standby that made way for the spare got an admission backoff of 10 s, which doubles. The primary skipped a spare in backoff before it compared the clients.
2. [The short wait for lossy clients](lossy-gateway-handovers.md) that the primary does not hear at all existed only for the standby's lead.
3. A node that had once handed over toward lossy clients got the role back only after 6 s, even if that first cut had been real.

**Fix.**

1. A backoff does not keep a spare from a handover toward the clients. It still keeps a spare host from resigning to that node.
2. The primary notes for each peer when it last heard one of that peer's lossy clients, and applies one rule to the standby and the spare.
3. A former primary forgets its handover once it has not heard those clients for 6 s, because the long wait would have led to the same handover.

**Cost.** A spare that was replaced for being slow can become the primary during its backoff, if more gateways reach it.

**What remains.** The wait is 6 s beside a second lossy gateway that the primary still hears, and when the handover would undo one whose cut ended within
6 s. Such a cut cannot be told from heavy loss, and a short wait there would let one lossy gateway restart the long statements of all others again and again.

**Tests.** `SwitchoverTest.EachOfSeveralCutsFromBothMembersCausesAPromptHandover`,
`SwitchoverTest.OneOfTwoGatewaysWithPacketLossGetsAPromptHandoverAfterEachLongCut` and `test_one_of_two_gateways_that_is_lossy_and_loses_both_members_stalls_briefly`.
`test_lossy_gateway_that_is_cut_off_again_after_a_short_cut_stalls_briefly` and `test_one_of_two_lossy_gateways_that_is_cut_off_stalls_briefly` are expected to fail.
