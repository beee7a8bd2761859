# Moving shards

## Problem

A key's pair was `shard * pair_count / 16384`, and sequences were divided by the same count, so a database could not grow. No index is ordered by shard,
and no lock said which transactions use one. [The module](../src/distributed/README.md#changes-of-the-shard-map) has the resulting rules.

## Options

| question | chosen | rejected, and why |
|---|---|---|
| How do rows move? | One transaction deletes them, inserts them and changes the map. Takeovers, snapshots and restores then need no new rule | Copy in the background, then switch: a shorter pause for a large shard, but every scan must filter rows that its pair does not own |
| Which transactions does it await? | Each locking statement takes a shared lock on its shard, within its write list | Only the row locks: free, but the lock on an absent key stays behind |
| Who fails in a deadlock? | The move, which its command repeats | The latest transaction: a booking |
| How are the rows found? | A scan before the lock, which skips over other keys, and a change feed under it | A shard prefix in every key: changes the stored format |
| How does a gateway learn? | Each redirect names a range of shards | The map in etcd: a restore could give a shard two owners |
| A row reaches the former owner | It returns to the origin, which routes it again | Restarting the statement: its `RETURNING` rows are already sent |
| Sequences of a new pair | Half of one pair's residue class | A new common stride: `nextval` ignores transactions, so no instant suits all pairs |

The rejected options were not built. Nor was carrying open transactions to the new pair, so a move delays its shards for as long as their oldest open booking lasts.

## Wrong guesses

- **A forwarded row can keep its key.** Each pair numbers the rows of a table without a primary key, so the receiver must number it again.
- **A function runs once.** The first run of a change was a speculative write list, whose abandonment made the second run look like a second change.
- **A new pair has its catalog once any pair has committed the copy.** Its own branch may still be prepared, and a table lock does not wait for raw catalog entries.
  Seed 4 of `move-faults` got 40001. Work for such a pair now waits for the map.
- **A snapshot knows its pairs.** One can be added between the listing and the pause. The attempt now repeats.
- **A query of all pairs locks their list.** A sole query listed them while it still had a snapshot, and only then changed to locks. In 2 of 300 seeds, a pair was activated and
  got shards in between, and the query lacked their rows. It now changes to locks first.
- **The map's lock fixes the set of distributed tables.** A new partition needs only its parent's lock, and its rows stayed behind. A move now lists the tables until none is new.
- **A removal waits for every transaction of its pair.** It waited only for table locks, which a coordinator need not have, as after a `FETCH` from a held cursor. Such a commit point
  followed the removal, where no snapshot of all pairs paused it. A test reproduced that order, though not a wrong snapshot. A coordinator now takes a lock of its own.

## Measurements

`bench/journeys drain` on 4 pairs and 32 cores moves 4,096 shards with about 880,000 rows beside 20% journeys. Neither run had an error or an abort.

| load | longest stall of a statement |
|---|---|
| 20,000 statements/s without think time | 138 ms |
| 10,000 statements/s, 250 open bookings of 0.3 or 0.6 s; the drain took 14 s | 670 ms |
