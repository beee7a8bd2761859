# What to mirror, and how

## Problem

A statement that was acknowledged inside an open transaction must survive the primary's death with
its locks, writes and cursor positions. Waiting for the standby inside each statement multiplies
latency; batching changes behind the reply loses acknowledged work.

## Prior art

| system | approach | what we took |
|---|---|---|
| Tandem process pairs, 1984 | Checkpoint every write to the backup | The goal. In 1986 Tandem merged checkpoints into the log, replied early and aborted at takeover. We keep the single stream and refuse the early reply. |
| VMware FT | Deterministic replay; output waits for the backup, execution does not | The reply rule. |
| RemusDB | Ship memory pages | Too many bytes; ship logical changes. |
| Db2 pureScale | Duplex the lock structure | Locks alone do not keep a transaction. |
| Oracle Application Continuity, MaxScale | Replay the transaction from the client side | Replay takes locks again, so it can lose the seat. |
| PolarDB | Rebuild open transactions from redo, roll back to the last statement and resend | Statements must be atomic in the stream. |
| YugabyteDB, TiDB | Wait queues or locks are local to the leader | Queue order must be explicit data. |
| Dragonfly | Snapshot by serializing an entry just before it changes | The first plan for joining followers; replaced, see below. |

## Options

**Replay requests on the standby.** The fewest bytes, but the standby must repeat every page miss,
yield and timer of the primary to reach the same lock order, and a statement that crashes one node
crashes both. Rejected without building it.

**A record type for every kind of change.** Right for data and locks, where there are few kinds of
change and the primary applies its own records. For sessions it means some thirty record types, and
each new feature can forget one.

**Changed state (chosen for sessions).** `SessionState` is plain data in containers that track what
the follower lacks. At the end of a frame each touched session contributes one record. What is
created and destroyed within a frame (the unnamed portal, the request, the implicit transaction)
is never sent. A request is mirrored only if it suspends, which is exactly when a new primary would
have to run it again. The price is one rule: a step changes the session only after its last
suspension. `session_protocol_test.cpp` checks that by taking over between random frames.

## An LSN numbers a frame

The first design numbered records. Nothing needs that: frames are the unit of acknowledgement, of WAL
writes, of truncation and of checkpoints, and commits in one frame can become visible together. With
frame numbers, dropping the volatile records for the WAL needs no renumbering, and the flush marker
is a header field. Waiters are ordered by a ticket instead of an LSN.

Publication and the purge horizon are written to the WAL, although nobody waits for their sync. WAL
replay then frees undo as it goes, and arrives at the same undo as the primary has.

## Joining followers

Serializing a session "just before it changes" needs a hook in front of every change and a second
channel per follower. Instead, images are ordinary records in the stream. Every volatile record
belongs to one session, and a follower skips those of sessions that it does not have yet. This works
because followers decide nothing: a lock table that holds half of the sessions is still right about
that half. The cost is that the standby also receives images that it ignores.

## Commit outcomes are rows

The first design put the token hash and the reply into the commit record. They would then need their
own table, checkpoint section and rule for voided records. Written as an entry of the committing
transaction (as RIFL does), the outcome is visible exactly when the transaction is, at the cost of
one more tree write per commit.
