# One gateway host with packet loss caused a handover every few seconds

**Found by** an independent tester of failover (a model).

**How it showed.** A host lost 10% of its packets to all nodes. There were 6 to 11 handovers in 60 to 90 s, and each restarted the long
statements of the healthy gateway.

**Cause.** A handover was due when the standby had heard more clients for 250 ms. The argument that this cannot repeat assumed lasting
cuts. A retransmission timeout looks like a cut, at either member in turn.

**First fix.** A node that had handed over toward the clients, and had heard a silent client again twice within 30 s, got the role back
only after a difference of 6 s. That left two faults. The evidence came too late, so 1 of 2 runs still had a second handover. And the
wait held for all clients, so a real cut of another gateway stalled that one for 6 s.

**Fix.** Loss is a property of one client, and the kernel sees it long before a silence of 500 ms occurs. Each node
reads each connection's counts of retransmitted and reordered segments every 300 ms, and reports the clients whose counts rise. The
primary leaves those of the standby out of both numbers. A difference that only they make must last 6 s, so a lossy gateway that is also cut off from
the primary keeps its sessions. At first those 6 s had to be continuous. But the standby misses such a gateway too now and then, and a
simulated session waited for over 10 s. Such gaps no longer restart the wait.

A tester of this fix (a model) found two regressions. A lossy gateway that was cut off from the primary always stalled for over 6 s, and at 30%
its sessions ended. So the wait is 1.5 s if the primary hears none of the lossy clients, which loss alone rarely causes. To keep a gateway with
one thread from repeating that, the role returns only after the 6 s. And loss on the standby's own link marked healthy gateways, whose
cut then took 6.3 s. So marks count only while every follower with clients has some.

| other option | why not |
|---|---|
| A backoff after each handover | The clients of a second real cut would wait. |
| Gaps between heartbeats | A busy gateway or node has them too, and they miss loss toward the gateway. |
| Let the primary use its own counts | Heavy traffic loses packets on any network. And if only the primary's link is lossy, the handover is wanted. |

**Safety.** Only the time of a handover changes, not its steps.

**Measured.** A gateway with 4 threads had no handover in 60 s each with 5%, 10%, 20% and 35% loss in both directions, 10% and 20% inbound,
and 10% outbound. It had one with 50%.

**Cost.** A node makes one system call for each of its first 512 clients every 300 ms. A gateway that loses packets and is then cut
off from the primary waits 1.75 s for its handover. It waits 6 s beside a second lossy gateway, or if that handover would undo an earlier one of this kind, [unless the primary hears no client](lossy-gateway-cut-off.md).

**Tests.** The tests of `SwitchoverTest` with `Loss` in their names, `EachOfSeveralCutsFromThePrimaryCausesAPromptHandover` for the opposite,
`test_lossy_gateway_causes_at_most_one_handover` and `test_lossy_gateway_delays_no_handover_for_another_gateway`.
