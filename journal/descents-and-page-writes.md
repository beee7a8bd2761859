# Tree descents and page writes

Descents were 16% of the primary's engine thread on the booking mix. In `extend_path`, 16% of the
samples waited for the cell with the child's id, 21% for the page map, 32% for the frame's state and
22% for the child's header. A checkpoint's cost had been measured only on a fresh file.

All figures are from a virtual machine with 32 AMD EPYC vCPUs at a load average of 80 to 130, mostly
on cores that nothing else used. One binary still varied by up to a factor of two, so variants
alternated. Effects on the whole cluster were below that noise and are not stated.

## The floor

Dependent reads at random 8 KiB pages of 1 GiB, on huge pages:

| Pattern | ns |
|---|---|
| One cache line | 289 |
| Header, then a cell | 505; 461 with an early prefetch of the page's other half |
| Header, then a slot, then a cell | 633 |
| The same, with 20 lines of slots prefetched beside the header | 526 |
| The same, with 52 lines | 575 |
| The same, with the whole page | 503 |

A dependent line costs about 180 ns and a parallel one 2 ns. So a leaf should prefetch all its slots,
and costs about 500 ns however it is laid out. Even a set of 2 MiB took over 100 ns per two reads, so
the inner nodes of a large tree cannot be assumed to be cached.

## Descents

An inner slot now holds its child's page id and a frame hint, and 16 sampled heads select a group of
about 20 slots. The hint is validated against the frame table while the child is already being read.
Unlike a swizzled pointer it needs no parent links and no work at eviction, and may be written to disk.

Median ns per random read of 10 million rows of 104 bytes, in four runs. Between reads, 48 random
lines of 16 MiB were touched. Each variant alternated with the second row, in separate series.

| Variant | One read | Each of four prefetched reads |
|---|---|---|
| Before, with `prefetch_entries` | 1352, 1272, 1272, 1332 | 816, 991, 1017, 1009 |
| References in slots (9965361) | 941, 961, 991, 1022 | 431, 596, 586, 591 |
| Also: seeks try the prefetched leaves first | 981, 891, 881, 761 | 333, 443, 436, 300 |
| Rejected: frame table on huge pages | 1042, 1082, 931, 921 | 586, 646, 573, 406 |
| Rejected: no frame table at all (unsafe, as a bound) | 931, 991, 881 | 568, 613, 546 |
| Rejected: prefetch of the cell by interpolation between the parent's heads | 931, 891, 911, 871 | 633, 598, 648, 601 |

The last three each change the second row. The frame table's miss is parallel to the page's, so true
swizzling has at most 6% to gain. Interpolation saves under 100 ns, only for evenly spaced keys. A
single read thus remains at about four dependent misses: a slot group, the leaf's slots, its cell, and
address translations. Random text keys in a 1-million-row tree did not get faster (732, 773, 775 ns
before; 850, 849, 625 after). With a pool of a quarter of the data, disk reads hid any difference.

Switching fibers at a miss was not built: another request's stack and session are cold too.

**GCC 12 deleted the new prefetches.** It treats a function that only prefetches as having no effect,
unless it inlines it first. The first build was no faster than the old layout, and its batches gained
nothing. An empty `asm volatile` keeps the calls.

## Growing rows

A first update lengthens a row by its version tag. Loaded leaves were full, so it split the leaf, and
later ones left dead cells for `compact_cells`. Now ascending inserts leave 512 bytes free, and a cell
grows by moving its neighbours. Random updates that add 4 bytes took 4532, 4537 and 4072 ns before and
1842, 1594 and 1686 after; about 500 ns of that gain is the descent. Loaded tables are 7% larger.

## Checkpoint writes

After a few checkpoints of random updates the free blocks were scattered, so that each page took its
own `pwrite` and thread wake-up. Direct writes on this disk, in microseconds of CPU per page:

| Adjacent pages | 1 | 2 | 4 | 8 | 32 |
|---|---|---|---|---|---|
| `pwrite` | 33.7 | 14.8 | 7.7 | 4.1 | 1.3 |
| `io_submit` of 32 pages | 4.4 | 2.9 | 2.1 | 1.7 | 1.3 |

Linux AIO was rejected: a process with an AIO context closed its descriptors 63 to 84 ms after SIGKILL
instead of 0 to 12 ms, which would delay every takeover. io_uring has no such delay, but container
runtimes often block it. Instead, the allocator fills empty extents, and each checkpoint moves resident
pages out of extents that are at most half used (b813ea7). Checkpoints 8 to 12 of about 270 MB of pages,
one run each, per changed page:

| Changed pages | Engine thread, µs | Process, µs | Elapsed, µs | File, MB |
|---|---|---|---|---|
| 4,600, before | 22.3 | 79.5 | 59.2 | 298 |
| 4,600, after | 5.0 | 9.9 | 10.7 | 448 |
| 17,600, before | 18.1 | 62.2 | 47.2 | 399 |
| 17,600, after | 4.5 | 9.1 | 10.1 | 527 |

The price is a larger file and up to twice the written bytes. Pages that are not resident are not
moved, so data much larger than the pool returns to scattered writes once a third of the file is free.

## Replay

After a restart, replay waited for one page at a time. It now requests the pages of the next 256 KiB of
records, and so does a follower that misses. Three nodes on one disk replayed 28,000 bookings each in
4.1 to 6.3 s before and 2.0 to 3.3 s after (nine figures each, on busy cores). On idle cores they took
1.4 to 1.7 s, and waited for the disk's operation rate.

## Write sets

`find_write_set` was 1.2% of the engine thread in pgbench's TPC-B-like mix, so a direct-mapped cache
precedes its B-tree. A purge that leaves nothing to clean no longer wakes the cleaner. Neither gain
was measured by itself.

Capturing the write sets for a checkpoint is one step. With 12,000 of them it takes 1.0 to 1.4 ms, and
2 to 3 ms the first time. Prefetching them and encoding their headers at once (b180874) was slower, at
1.4 to 2.0 ms, and was removed. A shorter step needs a copy before each change of a write set.

Sending only the changed bytes of an updated row was not built. By the encoding, a booking's data
records are about 430 bytes, or 30 per statement of the mix: a tenth of the stream's target.
