# Triggers and large statements in write lists

## Problem

A statement had one [write list](write-lists.md) of at most 1,024 changes. A larger one, and any with a trigger, a routine, an exclusion constraint
or a referential action, ran on the write thread. There its expressions competed with every other session, and each index entry was a
descent with its own cache misses. In the profile of a DELETE with one random index, those descents and the undo index were the largest costs.

## Options

| option | verdict |
|---|---|
| Run on the worker, with a call for each lock and write | Not built. Three round trips for each row are several times the row's own cost. |
| Queue the writes, and let the write thread wait where it must | Not built. A READ COMMITTED row is read again after its lock, so locks cannot be queued. |
| Apply the list in parts, and start again in a call if one is refused | Chosen. The executor is unchanged, and a statement costs at most twice its time. |

What parts needed:

- **Write ids.** A command can span parts, so the next part continues its write set, and views that were saved with a list's provisional id are translated.
- **Locks of the first run.** The second run has a later snapshot, and may want other rows or another order. So the first part starts a lock group, which the
  rollback releases. Two-phase locking keeps its locks, so a part is refused if it would get a lock over another transaction's insert.
- **A trigger's snapshot** must include the commits for which the statement's locks would have waited. Its reads are validated, against a sequence that does
  not advance while that snapshot is in use.
- **`nextval` after a row lock** used to abandon the list, and every audit trigger with a serial key does that. Ending the part first would cost a round trip for
  each row. The value is wrong only if a holder of the lock draws later and ends before the list arrives, so the list is refused only if both another draw and
  an end have happened. A commit needs a sync, which is longer than a list's journey.
- **Gaps.** The second run takes the drawn values again. They are stored as runs, so that ten million need no memory.
- **Many short parts,** as of a trigger that scans its own writes, abandon the list.

## What went wrong

A refused part left its write ids in the pooled list, and the next large statement continued a rolled-back write set, which aborted the primary. My tests
refused parts only by locks, which happens before any write. Generated bulk statements beside PostgreSQL found it. The simulator had passed 80 seeds.

I had assumed that two-phase locking may keep a part's locks, because the second run requests the same ones. But a call locks contended rows before their index
entries, and a list does not, so the second run deadlocked with a row's holder. Such a scan now forbids parts.

## Measurements

One million rows with an index on an MD5 text, on 8 shared cores at a load average of 60 to 85. One run each, so only the direction is established.

| seconds | before (59e1fe25) | parts (fafbe805) |
|---|---|---|
| INSERT ... SELECT, before the index | 2.1 | 1.8 |
| UPDATE of another column | 3.8 | 3.2 |
| DELETE | 7.2 | 5.1 |
| ADD FOREIGN KEY, which now decodes only its columns and looks up a key once | 0.39 | 0.32 |

The same commit prefetches 16 leaves ahead within a list, and inserts undo records into a large index in batches of 32. These were not timed apart. The write
thread's CPU time for the DELETE was 2.6 s, and the worker's 0.7 s.

One round of `bench/compare --scale 0.2` at a load average of 75 to 95 gave these ratios to PostgreSQL: ADD FOREIGN KEY 0.97, COPY 0.92, cascading DELETE 1.7,
DELETE 0.10, a booking as one PL/pgSQL call 0.96, and an exclusion constraint with an audit trigger 1.7 (before exclusion constraints used lists).

DELETE stays far behind PostgreSQL, which marks the heap row and leaves the indexes to VACUUM. Here three nodes each write two tombstones, two undo records and a
lock. The next steps would be to record a part while the previous one is applied, which saves at most the worker's fifth, and to let an erased row's tombstone
be its lock, which every request for a row lock would then have to look for.
