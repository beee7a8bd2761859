# A lossy gateway waited 6 s or more, although the primary heard no client

**Found by** an independent tester of failover (a model).

**How it showed.** The only gateway's host lost 12% or 20% of its packets. Cut off from both members, it got its handover to the spare after
6 to 15 s, and in some trials its sessions ended. Cut off from the primary alone, it waited for over 6 s at each cut but the first.

**Causes.** [The rules for lossy gateways](lossy-gateway-handovers.md) tolerated gaps and had a short wait only for the standby. A spare's lead
started again whenever the spare missed the gateway. And a handover that undid an earlier one always waited 6 s.

**Fix.** A spare's lead survives the same gaps as the standby's. Either needs only 1.5 s if the primary has heard no client at all for that long,
and the other node has several lossy ones. Loss alone rarely silences several connections at once, and such a handover interrupts no other gateway.

The first version still took 3 s in the simulator. The members lose the gateway at slightly different times, so the standby led briefly, and the
gap that followed blocked the spare for 3 s. It now does for 1.5 s.

**Measured.** With 12% and 20% loss, 8 handovers to the spare took 1.7 to 2.2 s, and no statement took over 2.8 s. With 20%, four successive cuts from
the primary each had a handover after 1.8 s. One statement then still took 3.3 s.

**What remained.** The wait was still 6 s if the primary heard another gateway. [A later fix](second-gateway-cut.md) shortens most of those waits, and
corrects the backoff that delayed a second cut.

**Cost.** If the only gateway has so much loss that all its connections to the primary are silent for 2 s, each such silence can cause a handover.

**Tests.** The tests of `SwitchoverTest` whose names start with `OnlyGateway`, and `ClientWithPacketLossThatLosesBothMembersKeepsItsSession`.
