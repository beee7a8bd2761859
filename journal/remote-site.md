# A replica at another site

## The problem

A pair's members share a site, because every statement waits for a round trip between them. After the loss of that site, the archive gave the data back, but only
by a restore, with a cold cache, and with no way to return without a loss.

## Options

| Option | Why not, or why |
|---|---|
| A fourth data node of the same pair | It would be a voter and a possible standby, and the record, etcd and the pool would span both sites. |
| Replay the archive continuously | Needs shared storage, and adds a second of lag and the polling of a bucket. |
| The live stream, as to a spare | Sessions and locks are over half of its bytes, and are useless without the gateways. A follower that lags also slows bulk writers. |
| **A pair of its own, whose nodes follow the WAL** | Chosen. Both pairs have the same data id and LSNs, so either can continue the other's log. |

## Choices within the design

- **Stable frames, not settled ones.** The archive takes a frame once a published commit covers it. The record of that publication is in a later frame, so a replica would
  need heartbeat commits to learn of its last commit. A frame that both members have synced is never truncated either, and needs no second scan. The replica applies it as
  a WAL replay does, so it publishes only what its own log shows as published. A commit record at the end is voided by a promotion, since it may have been refused.
- **Both changes of site are records.** The demotion is an eviction after which nobody serves. The promotion starts a lineage, as a forced one does, but the voters choose it.
  A command only sets `draining` or `promoting`, and the nodes do the rest, so its interruption and a takeover during the drain need no special case.
- **Which of two sources stays** is decided by `source_epoch`, not by the lineage id. Otherwise `holdfast promote` within the lost site could depose the site that had replaced it.
- **One node uses the link.** The others follow it with the same protocol, and go to the source themselves if it is silent or behind.
- **Reports instead of hints.** The WAL has no residency hints. Writes load their own leaves, and the source lists its resident leaves again when a 64th of them have changed.
- **Retention is a slot in memory**, like the archive's, which the nodes pass on in their statuses. A slot in the WAL would be replicated to the replica, and would need the primary to advance it.

## What is missing

The pairs of a distributed database would have to apply frames only up to a timestamp that all have received. They are refused.
