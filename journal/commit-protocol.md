# Commit protocol

## Problem

A commit is acknowledged only after it is in both logs. Without a standby it is refused after 5 s, and a refusal must be
definite. These pull against each other: once a commit record is in one log, a recovery may find it. PostgreSQL's
synchronous replication shows the consequence. A cancelled or restarted wait leaves a commit that is visible and
unmirrored ([Patroni 1414](https://github.com/patroni/patroni/pull/1414),
[stolon 514](https://github.com/sorintlab/stolon/pull/514)).

## Options

Costs are counted on the critical path of a lone commit. Only the last option was built; the others were rejected on
these counts.

| option | cost | why not |
|---|---|---|
| Sync locally, then send and sync on the standby | 2 fsyncs, 1 round trip | The fsyncs are serial. |
| Sync in parallel, publish, and treat the reply like any other | 1 fsync, 2 round trips | The reply rule makes the reply wait for the publication record. |
| Sync in parallel and reply on the standby's `durable_lsn`; a takeover publishes every commit record | 1 fsync, 1 round trip | A takeover publishes records that the old primary never synced, so a retry is acknowledged from one log. |
| The same, but a takeover voids every commit record that it has not seen published | 1 fsync, 1 round trip | It voids acknowledged commits. |
| **Sync in parallel, then send a flush marker** | 1 fsync, 1 round trip | Chosen. |

The flush marker tells the standby which commit records are in the primary's log too. The primary publishes a commit when
the standby has synced it and has received a marker that covers it. A takeover publishes exactly the records that a marker
covers, and voids the rest. So what the old primary may have acknowledged is published, and what is published is in both
logs. The marker is a field of every frame header, so under load it costs no message.

A voided transaction keeps its locks and writes, and appends a new commit record once there is a standby. Only a
transaction without a live commit record can be refused. The boundary, `published_lsn`, is written to etcd with the epoch,
so it survives a crash that precedes the sync of the epoch start record.

Output that waits while execution continues comes from VMware FT
([Scales et al.](http://vmblog.com/archive/2010/07/20/paper-the-design-and-evaluation-of-a-practical-system-for-fault-tolerant-virtual-machines.aspx)).
One stream for log and volatile state comes from Tandem's 1986 disk process, without its early reply.

## Counterexamples

These were found by reasoning during the implementation; the model does not distinguish these positions.

- **A reused LSN under `published_lsn`.** A marker may name a frame with only volatile records, say 100, while the WAL
  ends at 90. The new primary writes 100 to etcd and crashes. Its recovery continues at 91, so "published up to 100"
  covers commit records that do not exist yet. `make_solo_configuration` clamps the value to the end of the WAL.
- **A checkpoint at a volatile frame.** For the same reason a spare's checkpoint at 100 would lie beyond the point of
  divergence, and force a full data copy after every recovery. Checkpoints are taken only at WAL entries, and an idle
  primary writes an empty entry every 5 s so that one comes.
- **The start position of an admission.** The end of the primary's WAL at the time of the write may be ahead of the new
  standby. If the primary then lost its disk, the standby would have every commit and still fail the start check. The
  record holds the admission barrier, which both have synced.

## Backpressure

The standby's unapplied backlog is takeover time, so it is bounded in time: the standby reports congestion when its oldest
unapplied frame is 50 ms old. A bound in bytes alone would miss a short record that takes long to apply, such as a large
rollback. Congestion suspends the engine's writers, and never the frames that exist, because replies wait for those.

A spare gets only frames that the standby has received, in batches of 5 ms, and syncs every 100 ms. It is therefore a
prefix of whichever member survives, and continues from that member's frame buffer without an image round.

## The reply rule as a value

`ReplyPermit` is an epoch, an LSN and an expiry time, so that each thread can hold its own replies. Without a mirror
the obvious LSN is infinity, but a thread with that copy would go on answering after an admission had begun. The
permit therefore ends at the frame being built, which every later admission barrier includes.
