# Fencing

## Problem

A primary that stalls for 4 s looks dead. If the standby takes over and the old primary then resumes, two nodes may grant
the same seat. The stall at takeover must stay under 3 s, and the aim is 500 ms.

## Options

Only the last option was built.

| option | prior art | why not |
|---|---|---|
| A lease in etcd | Patroni (30 s, at least 20 s), SQL Server (20 s) | Safety depends on clocks, and a pause between the check and the reply defeats it. etcd rounds a 1 s lease up to 2 s, and an etcd outage stops healthy pairs. |
| Power off the old primary | STONITH | It needs hardware. In [GitHub's outage](https://postmortems.app/postmortem/0787bc22-cd28-42d0-a0b2-71610a38a78f) both nodes of a pair powered each other off. |
| Consensus for each frame | Raft | It needs a third full replica on the statement path. |
| **The standby is the fence** | Vertical Paxos, PacificA | Chosen. |

Every reply, reads included, needs the standby's acknowledgement, and the standby stops acknowledging before it attempts
its compare-and-swap. A primary without a standby has nobody who may replace it. etcd only orders the changes of
membership, so no timeout affects safety, and `failure_timeout` can be as short as false suspicion allows.

## Details

- **Incarnations.** A member is a process, not a machine, because a restarted one may have an old or empty disk
  ([KIP-966](https://cwiki.apache.org/confluence/display/KAFKA/KIP-966%3A+Eligible+Leader+Replicas)). Ending the
  incarnation is also how a deposed primary or a corrupt node gives up its role: it looks like a restart to the
  others, and needs no protocol of its own. A [switchover](switchover.md) keeps the incarnation.
- **Epoch history.** Logs are compared by the first frame of each epoch, as in Kafka's KIP-101 and KIP-279.
- **An unanswered write** may land later, so it is repeated until the record has moved on.
- **Recovery of both members.** If the longer log led, the leader could change while the other log catches up. Instead
  the shorter log follows the longer one with the ordinary stream, and the former primary recovers once they are equal.
- **Known death.** A closed connection is redialled at once, and a refusal ends the wait for `failure_timeout`.
- **Own pauses.** Silence is measured on a clock that omits gaps between ticks. Otherwise a node would resume from a
  pause and suspect its partner at once.
- **Stalled disks.** The first plan was that any node with a stalled disk exits. Nodes that share a disk would then all
  exit together, and nothing restarts them. A stall now counts only while the other member's disk answers.
- **Lost etcd data.** A node with data never bootstraps, because `published_lsn` is gone with the record and a refused
  commit could appear. An empty node bootstraps only if every node that answers is empty. The new pair gets a new data id,
  so a node with older data stops instead of being overwritten.

## Large values and false suspicion

Two inserts and one update of a 63 MiB value caused four takeovers in 8 s on a loaded 32-core virtual machine. The first
write to 64 MiB of new memory took 41 to 73 ms there (2 to 3 ms once mapped; huge pages were no faster), and a value is
copied about ten times between the executor and the socket, mostly within two loop iterations. Removing copies would not
bring that safely under 250 ms, and a heartbeat thread would also vouch for a stuck engine.

Instead the primary announces a request, a written value or a frame of 4 MiB or more, and all nodes stop their silence
clocks for 40 ms per MiB, at most 2 s. The same statements, a read of the value and a 60 MB literal then caused no role
change. A pause that begins in this window is detected up to 2 s later; a refused connection still counts at once.

The announcement missed every other kind of long step, and was replaced by a watchdog thread (long-steps.md).

## One-way loss between a client and the primary

The simulator (single faults, seeds 84 and 325) stalled a client for 4.9 s after a cut of under a second. Only the client's
packets were lost, so it kept hearing heartbeats, and the node waited 5 s before it closed the connection. The node now
closes a silent client connection after four times `failure_timeout`.

## The failing member must not win

A primary that was cut off from both other nodes and killed 1 s later had evicted its standby in 39 of 64 tries. The rule was
"wait twice as long if nobody is heard", and it had three holes: a client counted as much as a spare, hearing a node counted
although it might not hear us, and contacts of the last 250 ms counted at the moment when 250 ms of silence had just passed.

| option | outcome |
|---|---|
| A shorter window for contacts | Not built. Statuses are 50 ms apart, so a second cut within about 100 ms of the decision would still win. |
| Replace the partner with the spare in one write | Built only [later](bugs/only-member-window.md). It closes the window, but a standby would have to feed the spare before it is primary, which changes the safety argument. |
| **After the loss, ask the spare for an echo and sync the disk** | Chosen. It costs one round trip, and the window is that of the role change itself. |

A primary that receives nothing but still sends notices first: it loses its standby after 250 ms, while the standby sees its
statuses go unechoed only after 350 ms. With a delay of one `failure_timeout` the standby would have about 100 ms for its sync and
its write, so the delay is two. It costs no commit, because a member without a spare cannot commit anyway.

It does stall every reply, though. When the standby and the spare were killed together, a driver's Parse waited 0.5 s, and its
refusal came after 5.515 s. A partner that refuses connections is almost always dead, so the delay is then 1.5 timeouts. One that
is alive behind a rejecting firewall has about 125 ms to act first.

A wrong guess: the standby at first acted on missing echoes only if the spare lacked them too. In seed 222 of the `stepwise`
scenario, the primary lost only its standby's packets and its disk, sat out its delay, and won.

## Fencing after a forced promotion

Replaced members that reached etcd acknowledged 106 commits in 55 s, because a healthy pair never read the record. A lease would
stop them, and also every pair during an etcd outage. The lease is therefore on the *attempt*: a primary replies for 2.5 s after
the start of its last finished read, answered or not, and the promoted node waits 3 s. Plain polling is not enough, because a
resumed process answers the requests in its sockets before its next read. Promotions are compared by `forced_epoch` rather than by
epoch, since after a restore of etcd the replaced primary can have the higher epoch. A pair with a spare
[now also has a real lease](bugs/cut-off-pair-after-promotion.md).

## An etcd that answers but cannot take writes

A member checked with a read that etcd answered, fenced its partner, and then repeated its write for ever. With a NOSPACE alarm or
an emptied etcd, a pause of 600 ms thus stopped the pair for good.

| probe | outcome |
|---|---|
| List the alarms | Not built. It covers one cause. |
| Write a second key, or the record | Not built. Each probe would add a revision to a database that may be running out of space. |
| **A compare-and-swap of the record whose comparison cannot hold** | Chosen. etcd 3.4.23 rejects it under a space alarm, and otherwise returns the record, which shows whether that was lost. |

The probe at first raised false alarms after a healed cut, five times in eight cuts: a late answer to an equal, earlier probe showed
the old record. Its value now names the known revision, so such requests differ. There was no alarm in 14 further cuts.
