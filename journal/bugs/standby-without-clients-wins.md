# Without a spare, a standby that the gateways could not reach replaced a healthy primary

**Found by** two independent testers of failover (models).

**How it showed.** The standby lost the primary and the gateways, or many of its packets, but reached etcd. It took over, and every session
ended, because the deposed primary could not rejoin it. With the primary's first endpoint of etcd on the standby's machine, that happened in 4 of 4 runs.

**Cause.** A member that heard no client waited only 250 ms more than its partner, which is the timeout of one request to etcd. With a node in the
pool it did not wait at all. Nothing distinguished a standby that still heard some clients.

**Fix.** A member that could name no candidate compares its clients with the last report of its silent partner.

| the member | waits | why that is affordable |
|---|---|---|
| Hears no client | 3 s | It could serve nobody, and the wait ends when it hears one. |
| Has no spare, and hears fewer clients, or is a standby with lossy ones | 1 s | The wait counts from the loss, so it overlaps an election in etcd. |

[An earlier attempt](wait-without-a-spare.md) made a *primary* with lossy clients wait, after the election. Its journal rejected a wait of the standby alone,
because a primary without clients could then win. The first row prevents that.

The first version also waited if neither member had clients. That gains nothing, and delayed a takeover in an existing test.

**Safety.** Only the time of a takeover or an eviction changes, [on which safety does not depend](../fencing.md).

**Measured.** The tester's three variants stalled for 0.2 to 0.5 s, and kept their sessions. With 20% to 65% loss, a standby took over in
0 of 39 trials, and in 5 of 41 before. A primary with that loss evicted its standby in 1 of 25, and in 11 of 25 before.

**Cost.** Without a spare, reads resume up to 1 s later if a member falls silent together with a gateway, or if the primary does while the standby has had a
retransmission within the last 2.5 to 15 s. In that last case a lossy primary also wins more often: in 7 of 13 trials, against 3 of 13. A member that refuses connections is replaced as fast as before.

**What remains.** A lossy *primary* without a spare can still evict its standby first, if it hears all its clients at that moment. Its own retransmissions prove nothing, because it carries the traffic.

**Tests.** The tests of `LossyLinkTest` whose names end in `InAPairWithoutASpare`,
`TransitionsTest.MemberWithoutASpareWaitsIfItHearsFewerClientsThanItsPartnerDid`, and `test_standby_without_clients_does_not_replace_a_healthy_primary`.
