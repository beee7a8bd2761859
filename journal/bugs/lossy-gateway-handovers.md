# One gateway host with packet loss caused a handover every few seconds

**Found by** an independent tester of failover (a model).

**How it showed.** A host lost 10% of its packets to all nodes. There were 6 to 11 handovers in 60 to 90 s, and each restarted the long
statements of the healthy gateway.

**Cause.** A handover was due when the standby had heard more clients for 250 ms. The argument that this cannot repeat assumed lasting
cuts. A retransmission timeout looks like a cut, at either member in turn.

**Fix.** A plain backoff would leave the clients of a second real cut waiting. But a lossy connection resumes, and a cut one does not. A
node that has handed over toward the clients, and has heard a silent client again twice within 30 s, reports that. The role then returns
to it only after a difference of 6 s.

**Cost.** The first handover still happens. While one gateway loses packets, a real cut between another and the primary can stall that
one for 6 s, which is below the 10 s after which its sessions end.

**Open.** A later run of the first case, on a busy machine, had 2 handovers in 60 s. `test_lossy_gateway_causes_at_most_one_handover` may fail likewise.

**Tests.** `SwitchoverTest.ClientWithPacketLossCausesAtMostOneHandover`, and `EachOfSeveralCutsFromThePrimaryCausesAPromptHandover` for the
opposite.
