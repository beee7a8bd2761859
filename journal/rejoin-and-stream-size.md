# Rejoining at the peak, and the size of the stream

Without a spare, COMMITs wait for the old primary, which should be in sync 2 s after its return. It needed more than 5 s, so
commits were refused. The stream also had 350 bytes a statement, against a target of 300.

Sizes come from a dump of the primary's frames during `bench/peak`. **Times are single runs on 18 cores that builds and tests kept
overloaded** (load average 30 to 50 on 32 cores), without profile guidance, so only large differences count.

## Bytes

| record | share before | mean size before | after | change | gain, bytes a statement |
|---|---|---|---|---|---|
| Reply of a lookup or search | 44% | 402 | 282 | Message and column lengths as variable-length integers | 40 |
| Suspended request, or its short reply | 17% | 92 | 78 | A mask for the default fields of `RequestProgress`, and the same packing | 8 |
| DECLARE | 7% | 308 | 115 | Statements in the dictionary that held only RowDescriptions | 13 |
| Last statement of an idle session | 5% | 83 | 17 | Its text in that dictionary | 4 to 13 |
| Session image | Only in a round | 2,374 | 538 | Mostly the dictionary | A round has 22 MB instead of 95 |

The benchmark's figure also includes the Parse messages of 40,000 logins, an estimated 20 bytes a statement in 60 s, which the
dictionary mostly removes. A run of 60 s at the peak now has 254 bytes a statement. Runs of 15 s at 0.6 of the peak had 442 before
and 290 after.

The guess was that mirroring a writing statement twice caused the growth. All such records together are 17%, and a new primary
needs the request to repeat the step, so they stay. Replies above 8 KiB are not packed, to keep bulk results a plain copy. The CPU
cost of packing was not measured by itself.

The dictionary is keyed by content, so it serves cursors, idle texts and unprepared statements alike. An image can add many
entries, and an index must not change its meaning within a record. So a full dictionary sends values inline until the record ends,
and is cleared then.

## Phases of a rejoin

Seconds, after a kill and after a pause. The round lasts from the end of the replay until the admission.

| build | rate | discard and open | WAL replay | round | in sync | refused commits |
|---|---|---|---|---|---|---|
| Before; two kills | 0.6 | 0.5, 0.2 | 3.5, 1.8 | 2.3, 2.8 | 6.2, 4.8 | 3,624 in the first |
| Dictionary | 0.6 | 0.3, 0.8 | 2.3, 2.9 | 3.3, 2.5 | 5.9, 6.2 | Not recorded |
| Sorted preload and larger slices too | 0.6 | 0.2, 0.5 | 1.0, 0.7 | 1.2, 0.6 | 2.4, 1.9 | 0 |
| The same, while dumping its frames | 1.0 | 0.3, 0.7 | 1.5, 1.9 | 1.9, 1.5 | 3.7, 4.1 | 0 |

So **the target of 2 s is missed on this machine**, and at the full rate the longest stall was 4.97 s, close to the refusal.

**The round.** A quarter of the bytes did not shorten it: it waited 104 times for the slowest of six workers. While commits wait, a
slice now has up to 1,024 sessions for each worker instead of 64. Large sessions could then overflow the frame buffer and restart
the round, so the workers stop at 2 MiB a slice.

**The replay.** Its thread ran for half of the time, and nearly half of that was in the kernel, mostly to wake threads for reads of
single pages. `LeafPreloader` collects the missing leaves of the WAL first, and loads them in block order, so that adjacent ones
share a read. On copies of one stopped cluster, that change alone took the replay from 1,456 to 1,933 ms down to 647 to 762 ms, in
four replays each. Of the rest, about 0.1 s is the scan, 0.3 s applying, and 0.35 s loading, during which both prefault threads are
busy clearing new memory.

Not tried: more prefault threads, freeing a deposed primary's state on another thread, keeping its buffer pool, and receiving the
images during the replay. A lower `checkpoint_interval` shortens the replay, for more page writes.
