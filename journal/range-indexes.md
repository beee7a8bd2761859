# Exclusion constraints and GIN on B+trees

## Problem

A new kind of tree would need its own versions, undo, WAL records, mirroring and range locks. And buyers of different legs of a seat
must not wait for each other, although SERIALIZABLE locks what it reads.

## Finding overlaps

Only the last option was built.

| Option | Cost |
|---|---|
| GiST | A second tree implementation, with predicate locks of its own |
| Order by lower bound, and test the two neighbours | Wrong once entries overlap, as deferred, deleted and uncommitted ones do. No use for a plain index. |
| Relational interval tree | Exact, but two entries for a row and up to 64 key ranges for a search |
| [Order by length class, then by start](../src/sql/index/README.md) | One entry. A search also reads ranges that end shortly before it, and a serializable query locks them. |

## Checking a constraint

`executor/exclusion_check` reads the stored keys, uncommitted ones included, and takes no range lock. It waits only for the writer of a
conflicting entry. It searches before and after inserting its own entry: of two conflicting writers, the later search finds the other's
entry, even if a page read suspends one in between. The first search spares most of them a deadlock.

Reading without a lock is serializable here, because every later writer runs the same check against the new entry.
The check runs on the write thread.

`bench/leg-bookings` gave these bookings a second, for synchronous pairs at READ COMMITTED. Each is one run of 5 s, on 8 cores of a
machine with 32 whose load average was about 100. So they show no more than that no scenario collapses.

| Scenario | Clients | Holdfast | PostgreSQL 18 | Ratio |
|---|---|---|---|---|
| 200,000 keys | 32; 64 | 4,481; 8,192 | 3,111; 6,728 | 1.4; 1.2 |
| 10 keys | 32; 64 | 4,265; 9,343 | 3,345; 5,890 | 1.3; 1.6 |
| No equality column | 32; 64 | 5,303; 8,879 | 3,397; 5,136 | 1.6; 1.7 |

## GIN

An entry is a token and a row key. Posting lists would be smaller, but two rows with one token would then write the same entry and
wait for each other. A search reads its terms under a growing budget until the smallest ends, and fetches those rows in key order, so it
needs no statistics of tokens.

The English stemmer is our own, about 150 lines. With libstemmer, two members of a pair could compute different keys.
