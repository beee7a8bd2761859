# Logical replication out

## Problem

PostgreSQL's subscribers and Debezium must follow a pair unchanged, and stay connected through a takeover. No refused commit may leave the pair, no subscriber may delay a commit,
and unpublished tables must pay nothing. None of the alternatives below was built or timed.

## Decisions

**A published row is logged twice.** The statement appends an annotation with the new row and the old replica identity. Decoding the `WriteRecord`s would save those bytes, but they
describe tree entries: a change of the key is a delete and an insert, a rewrite looks like inserts, and the old row is absent. An annotation that refers to a
`WriteRecord` would depend on the order of writes in `ON CONFLICT` and in each bulk path. Without a slot, nothing is logged.

**The WAL describes its tables.** A table's columns, filters and publications precede its first change in each period of 64 frames. PostgreSQL instead keeps old catalog rows for the
oldest slot, which here would be undo in memory for as long as a subscriber is away.

**Slots are WAL records, not rows of a system tree.** Creating and advancing a slot ignore transactions, and a confirmation would otherwise be a commit that waits for two disks.
A node keeps the WAL that the slots of its last checkpoint need, because a crash can take back a later advance.

**A sender is an ordinary session.** The gateway repeats a request while the socket has room, and a step waits up to 100 ms for commits, in batches of 5 ms. Takeovers, flow control and
crashes of the gateway thus needed no new mechanism. The price is that the messages cross the mirror stream as replies. Regenerating them after a takeover would avoid that, but needs
byte-identical output from another node's WAL.

**Each change has its own position.** A `pg_lsn` is the frame's LSN times 2^18, plus an index. With the LSN alone, two commits of one frame would share a position, and a client that
confirms the first would skip the second. Debezium also resumes by the position of a change.

**`pg_current_wal_lsn()` is the published position.** It was the sealed one, which a takeover can reuse, and which no subscriber of an idle pair ever confirms.

**A restore, a forced promotion and a change of site mark every slot as lost.** The subscriber may have commits that the pair lacks, and only a new copy repairs that.

## Measurements

`bench/change-feed out` ran with 128 sessions for 5 to 8 s, on 32 cores with a load average of 30 to 110. Neither system reached the offered 60,000 statements/s, so [the lag and the cost at the peak](archive.md#at-the-peak-with-a-replica-and-a-change-feed) were measured later.
Here the rate with a subscriber was 0.6 to 1.5 times that of the run before it.

| Five runs each | Holdfast | PostgreSQL 18 |
|---|---|---|
| Statements/s with a subscriber | 14,300 to 29,700 | 3,200 to 43,600 |
| Lag, p50, ms | 17 to 31 | 5 to 51 |
| Lag, p99, ms | 36 to 99 | 44 to 416 |
| Transactions/s of a late subscriber, last three runs (two estimated from the statements) | 28,000 to 49,000 | 3,300 to 4,500 |

PostgreSQL's first catch-up times were discarded, because `pg_recvlogical` may have waited for a keepalive at the end.

**Under overload, the stream fell behind.** With 1,000 sessions, the p99 of the lag was 1 to 6 s in runs of 7 s. A call then waited about 100 ms in the write thread's queue, and again after each
read of the WAL, so a step of 128 KiB took about 300 ms, of which 4 ms were work. Two guesses were wrong: treating the sender's requests as those of an open transaction gave 6 to 7 s, and also
reading 1 MiB in a step gave 8 s. Most of these runs also had a change of the primary, and none
without a subscriber did. The two whose logs were read were handovers for a slow disk. Whether the sender's direct reads cause them is unknown.

## Overload, second attempt

Both earlier guesses had left the disk reads in place. A WAL segment that is read now keeps its last 4 MiB in memory. On top of that, a step moves up to 1 MiB, has the
[task class](task-classes.md) of an open transaction, and is exempt from `queue_timeout`, which by the code could end a stream with 53000. That error was not reproduced:
`test_change_feed_is_not_refused` also passes without the exemption.

Each row is one run of `bench/recovery --features feed --phases saturation --saturation-sessions 4000`, for 6 s on 11 cores of a shared machine. None had a change of the primary.

| Build | Load average | Statements/s | Lag, p50; maximum, ms |
|---|---|---|---|
| Before | About 60 | 40,103 | 165; 2,233 |
| The tail in memory | About 60 | 39,008 | 201; 1,845 |
| Also steps of 1 MiB | About 40 | 83,714 | 117; 460 |

So the tail alone gains little. The last row had more CPU time, and is not comparable. The task class was not measured.

## Bugs that tests found

- The comparison with PostgreSQL's messages showed an old key that was sent when the primary key changed, although another index was the replica identity.
- `FOR ALL TABLES` published the rows of materialized views.
- A node that copied the data got the slots, but only the WAL after the checkpoint. The slots were lost when it became primary. The copy now includes their WAL.
- If either end died during that transfer, the node followed without the WAL. It now fetches it before it first follows or recovers. A checkpoint with slots and an empty WAL
  show that the transfer is due, so no marker file is needed. Staging the WAL before installing the copy was not built, because it needs the space twice. After eight
  interrupted attempts, or on a low disk, the node continues without it, since commits may be waiting for a standby.
