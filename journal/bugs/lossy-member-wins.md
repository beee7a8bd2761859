# A member with packet loss kept its role, or became the only member

**Found by** an independent tester of failover (a model), and by two seeds of the simulator's scenario `degraded`. It remained after
[the fix of the only-member window](only-member-window.md).

**How it showed.** One machine lost 30% of its packets. A statement took 6.1 s, and in another run the lossy primary stayed a member for
30 s while commits were refused. Loss of inbound packets was the worst case: with 15%, a primary evicted four healthy standbys in 4 s.

## Causes

1. The member that lost its partner first, and then had one answer from the spare, won. A lossy link passes such a probe now and then,
   and each new loss was a new attempt. If the spare fell silent next, or was rebuilding its state after an earlier attempt, the lossy
   member continued alone, and then could admit nobody.
2. The healthy member often did not compete. TCP backs off on each connection by itself, so the standby's acknowledgements could be
   stuck while the frames and statuses passed. The standby knew that from the primary's batches, but only a primary acted on such a report.
3. With outbound loss, the stream can survive because it sends often, while the gateways' connections back off. The statuses were
   stuck too, but had [a grace period for congestion](../separate-machines.md) of 1.1 s. Statements took up to 2.4 s after the first two fixes.

## Fix

1. Each node reports how long ago each of its links last had a delay: a round trip of 25 ms, or an echo that is 150 ms old. Both
   members read the spare's report. One whose link had a delay within 10 s, and at least 250 ms later than its partner's, waits 0.5 s
   before it replaces that partner. One with a recent delay whose link is not clearly the better one searches for a candidate for 1.75 s
   before it continues alone. The conditions are evaluated again at each step.
2. Both members act when the other reports 350 ms of silence. Time in which the node itself was paused does not count.
3. Congestion makes echoes old, and loss stops them. If they stop, and a spare with the sessions reports that the partner has the worse
   link, there is no grace period.
4. If both members ask for the spare, it leaves a source that reports that it does not hear the spare.
5. A primary that loses a client's connection sends padded statuses. Two of about 2,200 seeds of `degraded` had a primary whose link dropped only
   large replies. Their clients reconnected at once, so they were still heard, and commits took up to 4.1 s.

A pair without a spare has no third link, so its members [compare their clients](standby-without-clients-wins.md) instead.

| other option | why not |
|---|---|
| More or larger probes | Each delays every takeover, and a loss of 10% still passes. |
| Never continue alone | A spare that rebuilds its state needs a primary that serves. |
| Compare the highest or the total delay in a window | An earlier fault of the spare marks both links for the whole window, and a dead partner looks healthy at first. |
| The kernel's count of retransmissions | It misses a link that is only slow, and the simulator has no such count. |

The first version waited 1.5 s in both cases. `test_standby_that_accepts_no_connection_does_not_take_over` then failed: a healthy primary
with a delay from its start waited for longer than the faulty standby, which continued alone. The measurements below are of that version.

The second version counted the 1.5 s from the loss, and needed a clear difference. With etcd on the nodes' machines, the lossy primary
still became the only member in 2 of 82 trials. The election of a new leader used up the wait, and on the busy machine the healthy link
had delays too. The wait now starts when etcd answers, and also holds on a tie.

The first guess was that the standby must also take over when the gateways stop hearing the primary. After fix 3, no trial needed that.

## Safety argument

These rules decide only *when* a member starts a takeover or an eviction. The steps, their order and the choice of the candidate are
unchanged, and [their argument](only-member-window.md#safety-argument) uses no clock and no failure detector. So
[no timeout affects safety](../fencing.md). The explorer of [the model](../recovery-model.md) is not in the repository, and was not run again.

For progress: the wait is bounded, and a dead, paused or isolated partner has a delay at the spare *now*, so its link is never the better
one. The members read the same report, so they both wait only if both have lost the spare.

## Measurements

These trials ran on separate network namespaces with TLS, on a machine with a load average of 40 to 75 on 32 cores.

| version | faults | trials | longest statement | trials with refused commits |
|---|---|---|---|---|
| Before | 15% to 50%, either member, any direction | 42 | 5.0 s | 1 |
| Fixes 1 and 2 | 5% to 70%, the same | 112 | 2.4 s | 0 |
| All three | 10% to 60%, the primary, any direction | 180 | 1.3 s | 0 |

With the final rules, and etcd's leader placed on the lossy member's machine, none of 108 trials with 20% to 70% loss refused a commit.
Five had a statement of 3.2 to 4.2 s. In the three whose logs were read, etcd took no write until it had elected a leader again.
**That remains open**: a role change needs that write. `test_lossy_machine_with_a_member_and_the_etcd_leader_is_replaced_in_time` may fail.

## Cost

If the members lose each other and the one with the better link cannot act, as without etcd, the stall is 0.5 s longer.
If the spare and a member fall silent together, the other member serves reads 1.75 s later than before. A partner that refuses connections or has restarted is replaced as fast as before.

## Tests

`LossyLinkTest`, `PacketSizeLimitTest`, `SimulationTest.LossyMemberDoesNotBecomeTheOnlyMember` with the two seeds, the scenario `lossy`, and
`test_lossy_primary_stalls_no_statement_beyond_the_bound`. `mutations.py` removes each rule.

## Two later causes

An independent tester (a model) traced the 2 failures among the 1,000 seeds from 780113000 of scenario `lossy` at 13ff551.

1. A member gave a spare that "follows but lags" one `failure_timeout`, counted from the start of its search. After 522 ms of searching, a lag of under 1 ms
   made the lossy member the only one. The time now counts from the start of the lag.
2. A lossy primary that could not drain its stream in a switchover took the role back, twice, each time resetting the standby's evidence; a commit took 3.6 s.
   With the worse link it now waits 500 ms longer, so the standby takes over first.
