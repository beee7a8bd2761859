# Roles without clocks or etcd

## The problem

At 13ff551 a pair's record was a key in etcd. Tests with real processes showed four losses that patches had not closed:

- A restored or forced etcd, or one joined by an empty member, served an old record, and a pair continued from it without acknowledged commits.
- Two members that were suspended during a forced promotion kept their lease, because their clocks had stopped, and sold a seat again.
- Members on old disks recovered after waiting 1 s for their spare.
- Without a record, a forced promotion published a refused commit.

Each earlier fix had added a timed rule: random epoch skips after a 500 ms gap, write probes, reads from a majority of etcd's members, a lease relayed by the
standby. Also, nothing took over while etcd was down, and losing the spare then stopped all replies.

## Options

| Option | Why not, or why |
|---|---|
| etcd on machines of its own | Shortens elections. A restore still gives roles. |
| Raft on every frame | Three full replicas on the statement path |
| Plain Paxos or Raft for the record, on the pair's nodes | Worse than etcd: one old disk chooses two successors, in 10 steps of the model below. |
| **Paxos whose quorum depends on continuity** | Chosen |

A voter keeps its state in a tmpfs too. A snapshot or a clone brings back a disk, never that memory. So a voter that still has the id which the record names
has forgotten nothing, and a majority of such voters is a quorum. Any other quorum needs one voter more.

## Can a library do it?

It would have to decide each quorum from *which* voters answered and from a field of each answer, in both phases. I read the counting code or its documentation:

| Library | Quorum | In Debian 12 |
|---|---|---|
| Canonical's raft, `src/election.c` | `votes >= n / 2 + 1` | 0.15.0 |
| braft, `src/braft/ballot.cpp` | A counter that starts at `n / 2 + 1` | No |
| PhxPaxos, `src/algorithm/msg_counter.cpp` | A set's size against the majority | No |
| NuRaft, `docs/custom_quorum_size.md` | Two configurable sizes | No |

NuRaft comes closest, but a fixed 4 of 5 cannot lose a zone with two voters, and a fixed 3 of 3 never takes over. Each of the others would need a fork of its safety core.
The protocol is therefore the project's own: `membership_protocol.cpp` has under 200 lines.

## Choices within the design

- **An instance for each record, not each epoch.** A rename, a change of voters or a new continuity id raises only `version`. With one counter,
  each would cancel a search for a candidate or a handover offer.
- **The primary's incarnation owns round 0.** Evictions and admissions then take one sync on the voters instead of two. A takeover takes two.
- **A voter has no vote until a record names its id.** One rule then covers added voters, a new pair, and a forced promotion with one surviving node.
- **The tmpfs file is mapped.** A member that crashed and whose files were replaced must know its last commit exactly, so the primary stores 24 bytes
  before each group of replies. A write call there would have been on the commit path.
- **Arbiters relay link delays.** Each member reports its own, and reads the other's from the arbiter, because the link between the members is the lossy one.

## The model

`tests/unit/failover/membership_model.cpp` explores the shipped functions breadth first. It has no time, so it covers any timeout and any policy. Two of the voters propose.

| Voters | Instances | Ballots | Restarts | Disk faults | States, all safe |
|---|---|---|---|---|---|
| 2, one replaced by a third | 2 | 3 | 1 | 1 old | 62,106,965 |
| 3 | 1 | 2 | 3 | 1 old | 7,739,887 |
| 3 | 1 | 2 | 3 | 3 erased | 21,025,602 |
| 3 | 1 | 3 | 1 | 1 old | 9,641,422 |
| 3 | 2 | 3 | 1 | 1 old | 11,219,337 |
| 3, under a first record | 1 | 2 | 1 | 1 old | 143,195 |
| 4 | 1 | 2 | 1 | 1 old | 2,148,290 |
| 5 | 1 | 2 | 1 | 1 old | 29,894,819 |

Each rule's removal has a counterexample:

| Removed | States until found | Steps |
|---|---|---|
| Only one owner of round 0 | 5,141 | 6 |
| Completing an accepted proposal | 31,569 | 8 |
| Promises | 41,592 | 8 |
| Continuity | 70,836 | 10 |
| At most one empty voter | 1,434,293 | 11 |
| The sync before a vote | 2,092,442 | 12 |
| A new proposer id after a restart | 3,698,211 | 14 |

Two old disks also choose two successors, in 11 steps. That is the limit of any rule that recovers from a power failure by itself: the two voters that
shared a decision with the third are indistinguishable from two that never heard of it. Witnesses remain as the second layer.

The first model took snapshots as steps of their own and gave each vote to both proposers. It needed 18.8 million states for that counterexample. Returning a voter to a record without votes covers
every snapshot, because requests can be repeated; with that, and votes only for their proposer, it needs 1.2 million.

## Wrong guesses

- I expected a follower to always learn of its admission. If the primary dies between the quorum and its next message, only accepted proposals
  remain, and a spare never proposes. A node now decides a proposal that names it when no member runs.
- I judged "has rebooted" by the voter's continuity id. The next record renews that, while the disk may still be old. A member's entry now has the id of its own incarnation.
- I ordered lineages by a random id. An independent tester (a model) made two promotions that did not know of each other, and the earlier one won and set aside an acknowledged row.
  A promotion now gives up only the epochs before `first_binding_epoch`, which precedes both ids, so the other lineage's commits stop the pair.
- I let a rebooted only member recover with a quorum alone, since its record has the exact published position. The same tester powered it and the arbiters on again, cut off from the promoted spare, and it
  acknowledged commits. It now waits for every data node, as two rebooted members do.
- I let a single voter with a vote, as after a forced promotion, recover from a reboot once all listed nodes answer. The model found two successors in 12 steps, after 28.9 million
  states: it decides alone, and the others need not have heard. It now needs the operator's confirmation.
- I took four passing seeds as proof that a lossy standby no longer replaces its primary without a spare. Of 240 seeds, it still did in 72: a primary that had evicted it
  once counted as suspect for 10 s. That suspicion now ends when a third node blames the partner, which leaves 3, all within 0.8 s of the first lost packet.
- Those 3 seeds were ties, which the standby won if it noticed first. It now waits 500 ms while an arbiter hears both members. That alone let a primary win that could no longer send to
  its standby or its clients, so a client now reports a primary whose heartbeat is overdue, and then does not count for it.
  At first the standby did not wait if an arbiter rated its link better. On a busy host, a pause of 25 ms in the primary gave that rating, so a delay now counts from 75 ms.
- I let a record name each voter's current id. A voter stops being empty when a record names that id or the one under which its state was created. If it rebooted both before the
  proposal and before it had synced the chosen record, it knew neither. Two power failures during a pair's creation thus left several empty voters with votes, and no quorum.
  An empty voter now offers its synced creation id, and the following record renews it. Storing every past id would have changed the voter's file.
- I ordered records by version. After every voter had returned to a snapshot, a retired node brought a record with a higher version and a lower epoch, which gateways refused. The epoch now comes first.
- I asserted that `published_lsn` never decreases. A running spare's log can end in frames without a WAL entry, so its promotion aborted on real processes. The simulator had promoted only restarted nodes.

The random policy also found an older bug. After more than 256 epochs without a checkpoint, the history no longer reached the checkpoint, and a node copied the data again and again.
The history now keeps that epoch.

## What it costs

- A forced promotion needs real fencing, and a power failure that also breaks the spare needs the operator.
