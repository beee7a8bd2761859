# Without a spare, a healthy primary waited 1.75 s, and could lose its role to a cut-off standby

**Found by** an independent tester of failover (a model), in an addition to [the rules for lossy members](lossy-member-wins.md).

**The addition (a5edae1).** In a pair without a spare, a lossy standby replaced a healthy primary in 11 of 36 trials. So a member with lossy
clients, whose partner had reported none, rated its link as the worse one, and waited 1.75 s before it continued alone. None of 36 trials did afterwards.

**How it showed.** A primary lost 1% of its large packets to a gateway, or only sent large results over a slow link.

1. When the standby's machine, which had etcd's leader, lost power, reads stalled for 2.4 to 4.8 s instead of 0.6 to 1.2 s.
2. When the standby lost the primary and the gateway but reached etcd, it took over after 0.25 s, and every session ended.

**Cause.** A primary's traffic loses packets on any network, and a standby gets only heartbeats, so their counts cannot be compared. And the
partner's last status dates from before the fault. A spare reports on the partner's link during the fault, but here no node does.

**Fix.** The addition is undone, because ended sessions are worse than the bug that it fixed.

| other option | why not |
|---|---|
| Count the wait from the loss, so that it overlaps an election, and wait 0.5 s on a primary | It fixed the first case, with reads of 0.8 to 1.1 s in 8 trials. But the cut-off standby still won in the simulator. |
| Let only a standby wait | Not tried. One retransmission on the standby would let a primary that has lost its clients win in the same way. |

**What remained.** A lossy or cut-off standby could replace a healthy primary. [A later fix](standby-without-clients-wins.md) covers the cut-off one.

**Tests.** The tests of `LossyLinkTest` whose names end in `InAPairWithoutASpare`.
