# Session workers around one write thread

One engine thread needed 24 µs a statement with 40,000 sessions, so a pair did not hold 60,000 statements/s on any number of
cores. Only 1.3 to 3.2 µs of that changes locks, versions or trees ([roofline](roofline.md)). The rest belongs to one session.

## Decisions

| question | chosen | alternative, and why not |
|---|---|---|
| Who changes shared state | One write thread | Several writers with latches: a cache line's round trip costs as much as a record, and the simulator would miss the interleavings |
| Who owns connections and held replies | The write thread | Workers. A gateway multiplexes thousands of sessions on one connection, so it would have to route by worker, and the reply rule would exist on every thread. Not built. This costs two queue hops a statement |
| A session's owner | Slot number modulo the worker count | A stored owner: a takeover between different worker counts would visit every session |
| Where a writing statement runs | Whole on the write thread | Its reads on the worker: [no faster](write-thread-hand-offs.md) |
| How a worker reads | Under a leaf latch and its own structure latch; write sets have sharded latches | Optimistic reads [gained nothing](leaf-latches.md). Versions are resolved under the leaf latch, so nothing needs deferred reclamation |
| How a worker learns of commits | A view in each batch | Shared atomics: they would be outside the simulator's queue order |

A worker's own heartbeat check was left out too. The write thread blocks when a worker's loop has not iterated for a report
interval, which makes the whole node silent after 0.5 to 1 s.

## Measurements that guided the defaults

These are single runs of a build without profile guidance, on an idle 32-core virtual machine. They show large differences only;
[performance.md](../docs/performance.md) has current ones.

| booking mix, servers on 20 cores | thousand statements/s |
|---|---|
| 512 sessions, no workers | 56 |
| 512 sessions, 6 workers | 136, 155 |
| 40,000 sessions, 6 workers | 112 |
| The same, prefetching a call's stack frames on the write thread | 115 |

With all servers on 8 cores, in runs of 3 s that started cold:

| workers | nodes poll | gateways poll | booking | TPC-B, 96 clients | TPC-B, 256 | select-only | sysbench |
|---|---|---|---|---|---|---|---|
| 0 | yes | yes | 36 | 53 | 51 | 38 | 41 |
| 2 | yes | yes | 70 | 43 | 53 | 44 | 55 |
| 2 | no | no | 64 | 37 | 57 | 75 | 63 |
| 3 | no | no | 84 | 46 | 56 | 78 | 61 |
| 2 | yes | no | 92 | 54 | 65 | 90 | 66 |

A third worker seemed to help on separate 8-core machines too, but that run had a faster machine. So 8 cores get 2 workers,
and a local cluster's gateways do not poll below 16 cores. The limit of 6 workers comes from the profile
below, not from a sweep.

## Limits of the first version

[write-thread-hand-offs.md](write-thread-hand-offs.md) has the causes and the fixes.

With 40,000 sessions the write thread saturates at about 9 µs a statement, against an estimate of 4 to 6. Its profile is led by
cache misses on replies and calls that another core wrote, and by `eventfd` writes that wake workers. Moving connections and held
replies to the workers would remove most of the former; it is the next step towards 200,000.

TPC-B on 8 cores became slower: 67,000 statements/s with 3 workers, against 92,000 for 0.1.0 in an earlier series.
Five of its seven statements write or commit, and each of those now crosses between threads at least four times while
the write thread still executes it. Executors are also shared between a worker and the write thread, so their memory moves with
every call. Untried: an executor pool on the write thread.

Three more misses have no profile yet:

- After a SIGKILL at the peak, answers resume within about 20 ms, but the backlog lasts 2.5 s and the longest statement took 955 ms.
  After a pause it took 1,356 ms.
- The stream grew from about 280 to 350 bytes a statement. A likely cause is that a writing statement now mirrors its session
  twice, before its call and with its reply.
- The primary's memory grew from 1,346 to 2,193 MiB in ten minutes of the peak. How much of that is new rows in the buffer pool was
  not measured.

## Checkpoints

A checkpoint's page writes delayed WAL syncs, and so every COMMIT. It now sleeps 1 ms after every 8 pages, about 64 MB/s, unless
the next checkpoint is already due or disk space is low. It was not measured apart from the prefetching of replies.

## Faults that only real threads showed

The simulator interleaves workers at suspension points only, so a review and ThreadSanitizer had to find these:

- A reader cached a frame hint in an inner page while a checkpoint was writing that page, so the page could get a wrong checksum.
- A stopping worker ran messages that pointed into the stacks of cancelled calls.
- `EXECUTE p(pg_sleep(1))` slept on the other thread's scheduler.
- The status endpoint read a session's transaction time from the write thread.

ThreadSanitizer also found that a worker's watchdog could send on the notice descriptor while the last peer connection closed it, and so
into whichever socket got that number next. Each watchdog now shares the ownership of the notice thread.
