# Bulk operations

## Problem

COPY, CREATE INDEX, a full-table aggregate and a large UPDATE should be no slower than in PostgreSQL,
linear in size, and leave concurrent bookings a p99 of 5 ms. `bench/bulk` measures that. COPY out and
CREATE INDEX took about twice PostgreSQL's time.

## Results

PostgreSQL 18 with a synchronous standby against a pair with a spare, each on the same 8 cores of a busy
machine. Times are in ms. The million-row runs alternated; the others are single runs.

| Operation | Before, 1 million | After | PostgreSQL | After, 10 million | PostgreSQL |
|---|---|---|---|---|---|
| COPY in | 1172, 1197, 1168 | 986, 1022, 1031 | 1265, 1856, 1595 | 8583 | 15829 |
| COPY out | 700, 703, 862 | 396, 456, 424 | 450, 468, 424 | 5342 | 3248 |
| CREATE INDEX | 918, 881, 905 | 558, 517, 541 | 323, 401, 356 | 8106 | 3998 |
| Aggregate | 200, 159, 160 | 118, 106, 83 | 256, 222, 232 | 1037 | 2401 |
| UPDATE | 2481, 2450, 2813 | 2242, 2198, 1772 | 3672, 4217, 4208 | 30069 | 33767 |

The "before" column comes from earlier runs, and the "after" columns include the new tree nodes. A
rollback returns in 1 ms in both systems.

| Booking p99 in ms, 1 million rows | Idle | COPY in | COPY out | Index | Aggregate | UPDATE and rollback |
|---|---|---|---|---|---|---|
| Holdfast | 1.0 | 1.8 | 1.3 | 1.3 | 1.1 | 9.1, 10.8, 8.4 |
| PostgreSQL | 2.2 | 4.2 | 3.4 | 3.4 | 1.9 | 3.4 |

The p99 was not measured at 10 million rows.

## Changes

| Change | Gain |
|---|---|
| COPY out streams a scan instead of storing and mirroring its whole result first; fields are formatted in the message | 700-862 to 294-435 ms. First-touch page faults had been 37% of it |
| Radix sort on the key prefix, and no read of keys that end within it | CREATE INDEX from about 900 to 546 ms. Comparisons had been 40% |
| Index entries are encoded once, and the first rows no longer bypass the sort | Within the noise: 570 and 532 ms. Descents left the profile |
| Later pieces of a COPY keep 64 undo records instead of 4,096 | 10 million rows from 20.9 to 8.6 s |
| COPY input is searched and validated 8 bytes at a time | Not measured alone |
| A checkpoint writes its state without copying it | Booking p99 during the UPDATE from 31 and 49 ms to about 9 |

COPY in was quadratic because every checkpoint writes all undo, and each piece of input is a write set
with its own allowance of undo records.

The stalls during the UPDATE were first blamed on the hypervisor's slow page faults alone, because those
filled the profile. The order of the samples showed one `memmove` of 120 ms that caused them: the
checkpoint's serialized undo was copied into its metadata in a single step.

## What still misses

- **CREATE INDEX takes 1.5 to 2 times PostgreSQL's time.** The profile is flat: the sort has a quarter,
  and most of the rest is the insertion of each entry with its own stream record, which the followers
  repeat. PostgreSQL may use parallel workers, and writes whole pages. The next step is a record that
  appends a sorted batch to a tree.
- **COPY out of 10 million rows took 1.6 times PostgreSQL's time**, and 13 times that of one million. The
  engine needs about 300 ns a row, and each 256 KB chunk waits for the standby and for the client's
  request before the next is produced. The excess over linear was not profiled.
- **The UPDATE's booking p99 is about 9 ms.** Under READ COMMITTED each row has a point lock, an undo
  record and an entry in the undo index. A checkpoint serializes all undo into one more buffer. On this
  virtual machine the first touch of a 2 MB page blocks the engine for milliseconds, and such faults
  were 11% of the profile. The remaining stalls were not traced. The repeated serialization also grows
  with the square of the size; 10 times the rows took about 14 times as long. Undo in pages that
  checkpoints write once would remove both.

## Appending a leaf at a time

CREATE INDEX later got the record that appends a sorted batch. It holds what fitted into the primary's last leaf, so nothing suspends
between the change and its record; an ordinary insert makes each split. A follower's leaves may differ, so it splits where it must.

In one run each of 10 million rows, that lowered the primary's CPU time from 5.9 to 4.2 s, and the followers' from 3.5 and 2.7 to 1.4 and
1.2 s. Independent swaps in the radix sort, and a reused row buffer in COPY out, were not measured alone. With all three, in alternating
runs at a load average of 35, in ms:

| Operation | 1 million | PostgreSQL | 10 million | PostgreSQL |
|---|---|---|---|---|
| CREATE INDEX | 310, 388, 279 | 588, 385, 422 | 4271, 4272, 3480 | 3867, 4363, 3166 |
| COPY out | 466, 523, 494 | 423, 393, 513 | 5793, 6197, 4311 | 4219, 4308, 3901 |

COPY out still misses. In an earlier run of 4.5 s, its worker was busy for only 2.7 s, which fits the wait after each chunk.

## The undo index

A write set's undo was indexed by an ordered map, whose comparisons were 39% of a DELETE with three indexes. It is now a hash table. With a million rows, in one
simultaneous run of both builds on a busy machine:

| ms | ordered map | hash table |
|---|---|---|
| DELETE of 500,000 rows, three indexes | 6,962 | 4,363 |
| UPDATE of an indexed column, 250,000 rows | 1,293 | 1,080 |
| UPDATE of another column, 500,000 rows in key order | 1,312 | 1,619 |

Ascending keys were the map's best case. Of the DELETE, the hash table is now 18%, descents 23%, leaf changes 9% and row locks 8%.

Sorting each index's changes in large batches was not built. A row would be locked long before its index entries, and a serializable reader that
locks one of those meanwhile would deadlock with the statement. PostgreSQL leaves a DELETE's index entries to VACUUM, and stays several times faster.
