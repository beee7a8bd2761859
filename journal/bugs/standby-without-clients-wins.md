# Without a spare, a standby that the gateways could not reach replaced a healthy primary

**Found by** two independent testers of failover (models).

**How it showed.** The standby lost the primary and the gateways, but reached etcd. It took over, and every session
ended, because the deposed primary could not rejoin it. With the primary's first endpoint of etcd on the standby's machine, that happened in 4 of 4 runs.

**Cause.** A member that heard no client waited only 250 ms more than its partner, which is the timeout of one request to etcd. With a node in the
pool it did not wait at all. Nothing distinguished a member that still heard some clients.

**Fix.** A member that could name no candidate compares its clients with the last report of its silent partner.

| the member | waits | why that is affordable |
|---|---|---|
| Hears no client | 3 s | It could serve nobody, and the wait ends when it hears one. |
| Has no spare, and hears fewer clients | 1 s | The wait counts from the loss, so it overlaps an election in etcd. |

The first version also waited if neither member had clients. That gains nothing, and delayed a takeover in an existing test.

A tester (a model) saw a member with fewer clients still win in 2 of 42 trials. It counted the clients of the last 250 ms, which can include one that it lost together with its partner. It now counts those of the last 187 ms.

**Safety.** Only the time of a takeover or an eviction changes, [on which safety does not depend](../fencing.md).

**Measured.** The tester's three variants stalled for 0.2 to 0.5 s, and kept their sessions. A primary with 20% to 65% loss evicted its standby in 1 of 25 trials
(with the addition below), and in 11 of 25 before.

**Cost.** Without a spare, reads resume up to 1 s later if a member falls silent together with a gateway. A member that refuses connections is replaced as fast as before.

**A failed addition.** Commit 879474e also made a standby with lossy clients wait 1 s. A standby with 20% to 65% loss then took over in 0 of 39 trials. But a tester of that
fix (a model) showed that 150 ms of loss at a gateway delayed a healthy standby for seconds afterwards. A primary that then lost the standby and a gateway won in 11 of 13 trials, and
sessions ended. A shorter wait would not do: a primary whose outbound packets are dropped still hears its clients, and acts 100 ms after the standby. The addition is undone, like
[an earlier one](wait-without-a-spare.md), and the tester's cases pass in 16 of 16 trials.

**What remains.** Without a spare, a member that loses packets can replace its healthy partner if it hears all its clients at that moment. A lossy standby did in 22 of 135 trials.

**Tests.** The tests of `LossyLinkTest` whose names end in `InAPairWithoutASpare`,
`TransitionsTest.MemberWithoutASpareWaitsIfItHearsFewerClientsThanItsPartnerDid`, and `test_standby_without_clients_does_not_replace_a_healthy_primary`.
`test_lossy_standby_without_a_spare_does_not_replace_a_healthy_primary` is expected to fail.
