# A faulty machine could become the only member, and then two healthy nodes could not serve

## Who found it, and how it showed

Independent testers of failover, of the operator's tools and of client histories (all models) found five cases.

| one fault | result |
|---|---|
| The standby's port drops large packets | It took over and could stream to nobody. Every commit failed with 40000 while the fault lasted. |
| A member loses 30% of its packets | It sometimes won, and commits were refused. |
| The standby's certificate expires before a switchover | It took over, and no follower could connect. |
| The standby accepts no connections, loses the primary, wins and dies | The pair stayed down, and the sessions were lost. |
| The standby dies just after a switchover | The same. |

## Cause

Every role change first wrote a record with one member, whom nobody may replace. [fencing.md](../fencing.md) took that state to last
for milliseconds, but it lasts until an admission, and a faulty node admits nobody. One small echo from the spare counted as proof
that a node could form a pair.

## Options

| option | outcome |
|---|---|
| A stronger probe before the same write | Not enough: the node can fail after any probe. It is kept as a filter, with 16 KiB each way. |
| Write (S, F) as a full pair, and commit at once | Not built. Both logs may still lack the epoch start that voids pending commits, so a recovery of the pair would publish a refused commit. Recovery and forced promotion would each need a new case. |
| Start the epoch, admit F, and then write | Not built. A write that fails leaves F with frames of an epoch that never existed. |
| **Write (S, [F]), in which F is a candidate, and admit it as before** | Chosen. For commits, recovery and promotion it is the record of an only member. For replies and takeovers it is a pair's. |

The first plan had an evicting primary send the spare its whole log. The spare would then be ahead of the standby, and useless to it if the
primary was the faulty one. But the spare needs only what the standby has acknowledged, and it gets that anyway.

The first version named a spare that had merely received those frames. A tester of the fix (a model) slowed the spare's reads, and its
backlog then throttled every statement of the new primary. A candidate must now have applied them, as an admission always required.

The same tester made a standby with 8% of its packets reset accept a switchover alone. Any responsive follower had counted as one that
lags, and so shortened the wait, even if this node's own statuses did not reach it. A standby now declines unless the primary is
stopping. A new check in the simulator then showed the reverse in 4 of 300 seeds: a lossy primary took its role back alone, beside a
standby that had never lost it. It now names that standby as its candidate if no spare qualifies.

## Safety argument

The *mirror* is the standby or the candidate of a record. Only the primary and the mirror write over that record, apart from a
recovery and a forced promotion. The invariant: **the mirror has the volatile state, and every frame on which a reply so far depends.**

1. A standby chooses a follower that has its whole log, and stops acknowledging in the same step. By the invariant that log covers
   every reply, and the old primary can send no reply that depends on more.
2. A primary ignores its mirror's further acknowledgements, and then chooses a follower that has every acknowledged frame. It counts
   them again only if it has attempted no write. The frames after those stay in memory for the candidate.
3. The new primary holds its replies for the candidate from the start of the epoch. So the invariant holds in the new record.
4. Nothing is published under a record with a candidate. Its `published_lsn` settles the commits, and a takeover or a recovery carries
   it over unchanged. The commits up to it are on the disks of both earlier members, and in the candidate's log.
5. The admission waits until both have synced the epoch start, as before. So a pair's record keeps its meaning.
6. A follower may not know that it has been named. It therefore follows a standby only without truncation. Discarding its state ends
   its incarnation, and a candidate that has lost the volatile state in a catch-up ends it too.

No step depends on a clock. The timeouts decide only who continues alone when nobody can be named.

A primary that lost etcd between the two writes would refuse commits beside a healthy candidate. So after 1 s it asks its mirror to
take over.

## Checks

The explorer of [recovery-model.md](../recovery-model.md), in its first version with atomic recovery, was extended with candidates,
spares that follow a standby on any old record, and demotion in place. All runs have one transaction.

| nodes | epochs | crashes | states | result |
|---|---|---|---|---|
| 2 | 5 | 2, one with an empty disk | 3,727,724 | pass |
| 3 | 3 | 1 | 16,460,884 | pass |
| 3 | 3 | 2, one with an empty disk | 97,909,145 | pass |
| 3 | 4 | 1 | 146,854,804 | pass |

With an abandoned handover that names the standby, which came later, the first two runs were repeated, and passed with 15,610,930 and
27,356,607 states.

| rule removed (3 nodes, 3 epochs, 1 crash) | result |
|---|---|
| The candidate has every acknowledged frame | An acknowledged statement is lost |
| A primary ignores later acknowledgements | The same |
| Replies wait for the candidate | The same |
| A spare follows a standby only without truncation | A commit is acknowledged with one durable log |
| The candidate keeps `published_lsn` | No counterexample at these bounds |
| The admission waits for the candidate's sync | No counterexample, also with two crashes and an empty disk |

The model's first counterexample was its own error: it let a node truncate its log and keep its incarnation.

The simulator's `stepwise` scenario used to wait for each role change to end before the next step. It now aims half of its steps at
them. The new scenario `degraded` has packet loss, a limit on the size of messages, and limited bandwidth, also during switchovers. It
fails if the degraded node becomes the only member while the others have their state.

The mutation run was limited to the 28 rules that this fix and its neighbours add or touch, and caught each. It preceded the two repairs
above.

## Cost

A takeover now waits for the spare to connect before it replies, where only commits waited before. These are times in ms from a SIGKILL
of the primary to the reply, on an idle local cluster with TLS, on a machine with a load average of about 45 on 32 cores. Each
run has six kills for each statement, and the versions alternated.

| statement | before: median (maximum) of three runs | after |
|---|---|---|
| `SELECT 1` | 16 (24), 16 (23), 18 (21) | 25 (29), 21 (30), 32 (40) |
| Autocommit `INSERT` | 25 (36), 24 (29), 40 (63) | 24 (38), 26 (32), 35 (54) |

A spare that lags delays the replies by up to `failure_timeout`, and one that cannot connect by up to four times that. Replies also
wait for the write of a planned eviction. The record has the optional field `candidate`. Throughput was not measured; the statement
path is unchanged.

In one run of `bench/peak --short --rate-fraction 0.4 --fault kill pause cut` on the same busy machine, the longest stalls were 86, 356 and
327 ms, with no abort, refusal or wrong answer.

The window remains where no spare can join: in a pair without one, and while the spare is rebuilding its state.

A later run of the case with packet loss, on a busy machine, refused nothing, but a lossy primary stayed a member for 6.4 s and one statement took
6.1 s. In another, on an idle machine, it stayed for all 30 s of one trial, and commits were refused. That had
[causes of its own](lossy-member-wins.md).

## Tests

`CandidateTest`, `TransitionsTest`, the scenarios `stepwise` and `degraded`, and `tests/fault/test_candidates.py`.
