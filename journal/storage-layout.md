# Storage layout

## Problem

One thread owns all trees, and no step of it may take much more than 200 µs. The data (16 million
rows, about 1 GB, up to several GB) may exceed the pool. Checkpoints run beside traffic, and tasks
can be cancelled at any suspension. `docs/development/data-format.md` describes the result.

## Decisions

The alternatives in this section were rejected by reasoning; none was built.

- **Staging instead of frame writes.** Writing a page copies it into a write queue and assigns its
  block at once. Eviction, and the copy that a checkpoint needs before a page changes, are then the
  same synchronous operation, and a put needs no frame reservation. The first plan had a background
  cleaner, shadow frames and reservations; staging replaced all three. It costs one 8 KiB copy per
  write, which coalescing needs anyway, and up to an eighth of the pool in extra memory.
- **Checksums in the referrer.** A checksum in the page cannot detect a lost write.
- **Two equal superblocks.** With alternating superblocks, the older one refers to reused blocks,
  so damage to the newer one is fatal. Writing both on each commit costs one more sync and makes
  either one sufficient.
- **Complete keys in cells.** The shared prefix only positions the slots' key heads. Truncating it
  would save a few bytes per row, but an insert could then expand a whole page.
- **Pins for loaded pages.** Restarting a descent after each miss can livelock in a pool of 32
  frames. An operation that misses takes one of a few permits and pins what it loads.
- **A backward chain of WAL segments.** Recovery, truncation and reset each write one header, and
  appending never resumes after old bytes. Zeroing a discarded tail would need its own crash protocol.
  The cost is one segment per restart or truncation.

## Measurements

`build/bench/storage/storage_benchmark DIRECTORY`: 16 million rows of 16 + 40 bytes in 130,565
pages, a 2 GiB pool, every read checked. A 32-core AMD EPYC virtual machine at a load average of 50
to 70 from other work, so the figures are pessimistic and noisy. Three alternating runs of each
version; no errors.

| Operation | Before 09cbf29 | After |
|---|---|---|
| Ascending insert, ns | 162, 181, 143 | 107, 140, 105 |
| Uniform point read, ns | 2081, 2233, 2359 | 2175, 1752, 1642 |
| Skewed point read (90% in 1% of the rows), ns | 913, 950, 970 | 954, 913, 984 |
| Uniform update, ns | 2377, 2489, 2280 | 2517, 2157, 1648 |
| Scan of 250 rows at a random position, µs | 12.8, 8.3, 9.7 | 8.5, 7.7, 8.6 |
| Full scan, ns per row | 22, 19, 22 | 18, 18, 18 |
| Full scan from disk, s | 7.8, 6.1, 3.7 | 2.4, 2.1, 2.1 |
| Checkpoint of 1 GB, s | 1.8, 1.7, 1.7 | 1.9, 1.9, 1.8 |
| WAL bulk append, MB/s | 432, 474, 472 | 414, 309, 394 |
| WAL commit of 1 KiB, ms | 2.4, 3.2, 0.4 | 0.9, 3.0, 3.6 |

That commit coalesces adjacent reads, which explains the scan from disk, and adds software
prefetches and a shortcut for keys above a node's last, which were not measured separately. It does
not touch the WAL, so the last two rows show the noise of the shared disk.

Roofline: a pointer chase under similar load took 189 ns per load in 4 MiB and 361 ns in 1 GiB, and
a sequential read reached 13 GB/s. A uniform point read has about four dependent loads of the first
kind (two page map entries, an inner node's slots and its cell) and two of the second (the leaf's
slots and its cell): about 1.5 µs. Going lower needs fewer dependent loads, such as child ids in the
slots or frame pointers in inner nodes. The bandwidth limit of a full scan is 5 ns per row, so scans
have a factor of three left.

## Failures and wrong guesses

- Inserts first took 390 to 426 ns. The kernel's zeroing of huge pages on first access was 41% of
  the profile: several milliseconds per 2 MiB on the event loop, against a guess of 100 µs.
  Prefaulting on other threads (`PageStoreOptions::prefault_memory`) gave 212 ns in the next run.
- The benchmark's keys make the key heads of inner nodes equal, which looked like the cause of the
  slow point reads. One run with keys whose heads differ took 1931 ns: no gain.
- Not counting a scan's accesses did not protect other pages: a scan longer than the pool still
  evicted all 30 frequently used leaves of a test. A scan now demotes the leaves that it read ahead.
- The WAL model test found that a trim request could outlive a truncation and cover later entries
  that reused its LSNs.

## Known limits

- A value is copied in one step, so one of many megabytes exceeds the step budget, and its pages may
  exceed the write queue's limit.
- `begin_checkpoint` copies the list of trees and of pages still to be freed.
