# A pair that was cut off acknowledged commits after a forced promotion

**Found by** an independent tester of failover (a model), from a limit that the manual stated.

**How it showed.** Both members and one gateway were cut off from etcd and the spare, and the spare was promoted by force. The old primary
acknowledged a commit, which was gone when the network healed.

**Cause.** The fence counted an unanswered read of etcd, so that a pair survived the loss of both etcd and its spare. From inside, that
failure cannot be told from this partition.

**Fix.** That only one node acknowledges matters more. In a pair with a spare, replies need a lease of 2.5 s, and the promoted node
already waits 3 s. The lease runs from the start of an answered read of etcd, which is linearizable, or from the sending of a status
that every spare has echoed. Either answer would have told of the promotion. The standby passes on the rest of its own lease, which
the primary adds to the echoed time on its own clock, so no clocks are compared. One spare of several does not suffice, because another
may be the promoted one. A read that fails is repeated after 250 ms, so that an election in etcd does not use up the lease.

No lease covers an etcd that the operator has split or duplicated, or a promoted node that the old members do not list. Nor does it
cover an answer of etcd that spends more than 500 ms on its way back while the promotion is written.

A tester of the fix (a model) found three faults in it.

| fault | repair |
|---|---|
| The standby passed on an expired lease as one of length zero, so the deadline trailed the clock. Requests hung without 08007, and nothing was logged. | An expired lease is not passed on. |
| A link of 155 kbit/s to the machine with the spare and etcd's leader stalled the pair for up to 3.7 s. | A majority of etcd's members, read locally, also renews the lease. One of them has any committed promotion in its log. A longer lease would only have moved the limit, and delayed every promotion. |
| A spare that restarts while etcd is down does not know its pair, and so renews nothing. | [Open](spare-restart-without-etcd.md). |

The local reads leave one more gap: the member with the promotion loses its leader before it applies it, and the election takes over 3 s.

**Cost.** Availability: if the spare and a majority of etcd are both unreachable, replies stop after 2.5 s until one returns. The loss of
either alone, or of the spare together with etcd's leader, stops nothing.

**Tests.** `PromotionFenceTest.PairServesWithoutEtcdAndTheSpare` asserted the old behaviour. Five tests with its bound of 20 ms replace
it: without the spare, without etcd, with either reached only by the standby, and without etcd in a pair that has no spare. The bug's tests
are `PrimaryThatReachesOnlyItsStandbyStopsFirst` and
`test_pair_that_is_cut_off_acknowledges_nothing_after_a_forced_promotion`.
