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

## Bugs that tests found

- The comparison with PostgreSQL's messages showed an old key that was sent when the primary key changed, although another index was the replica identity.
- `FOR ALL TABLES` published the rows of materialized views.
- A node that copied the data got the slots, but only the WAL after the checkpoint. The slots were lost when it became primary. The copy now includes their WAL.
