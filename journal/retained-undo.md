# Undo that old snapshots retain

## Problem

One idle READ ONLY transaction stopped the purge, with four effects.

| effect | before | after |
|---|---|---|
| 400 MB of updates under `total_memory_limit = "256MB"` | Every write failed with 53200, and nothing was logged | No failure, one warning |
| Longest update across two checkpoints, 2 million retained write sets | 1.5 s | 49 ms |
| Data file | 928 MB of growth for a 1 MB table | 1 MB in the run above |
| Longest unrelated statement while a join reads a row with 5 million newer versions | 10 s, then the primary aborted | 10 ms; the join gets its timeout |

The times after the change are single runs at a load average of 40 to 55 on 32 cores. A statement
that waited for a lock retained undo in the same way, although two-phase locking never reads a snapshot.

## Expiry

The purge horizon was already a durable record, so "expired" is "below the horizon". That needs no new
record and no visit to a session, and every node agrees after a takeover.

| option | verdict |
|---|---|
| End the session with the oldest snapshot | Needs a map from snapshots to sessions, and ends transactions that would not have read again. |
| Expire inside the budget check that would fail | The memory is freed later, in the background, so that write would still fail or exceed the limit. |
| Expire at the end of a frame, above 3/4 of the limit | Chosen. An eighth of the limit remains before the first refusal. |

The first design expired at once. But a commit of a large transaction turns all of its undo into
retained undo, which would have failed every SELECT that was running at that moment. Hence the grace
period of 1 s, which ends early when the use grows by 1/32 of the limit.

## Checkpoints

| option | verdict |
|---|---|
| Omit retained undo, and expire older snapshots on a node that started from that checkpoint | Breaks the promise that cursors survive a takeover: a rolling restart would fail every report. |
| Store each write set once, in a tree | No rewriting, but the file and the buffer pool still fill with data that no restart reads. |
| Omit it, and send it in the image round | Chosen. The format is unchanged, so earlier checkpoints open. |

The cost: every image round carries all retained undo to all followers, so a forgotten snapshot
delays the admission of a restarted node. A warm spare is not affected.

Published write sets with tombstones cannot be omitted whole. Replay treats a tombstone without a
write set as absent, which would cut the version chain, and nothing would ever remove it. Their keys stay.

The capture copied every header in one step, and the purge after the snapshot's end visited every
write set in one step. The first is now copy-on-write, and the second takes 1,024 at a time.

## Long version chains

Skip pointers would make every write pay. Instead a read pauses after 64 versions. Keeping a copy of the
next entry across the pause is wrong: if its write set is rolled back and forgotten meanwhile, the copy
looks visible, and if it is published, a read of the latest version returns an intermediate one. So the
read keeps a write id, and starts again from the tree if that write set's state no longer justifies the skip.

Not bounded: the versions of one key that one transaction wrote and then rolled back are skipped in one
step, until the cleaner has restored the entry. That was [fixed later](bugs/rollback-of-many-statements.md).

## Two-phase locking

Releasing the snapshot only during waits, and reporting every row as changed afterwards, would evaluate
volatile conditions twice. Of the users of `is_newer_than_snapshot`, only `SKIP LOCKED` needs it under
two-phase locking, so only that scan takes a snapshot.
