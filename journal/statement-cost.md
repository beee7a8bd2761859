# The CPU time of a short statement

## Problem

[Worker connections](worker-connections.md) and [write lists](write-lists.md) moved work between threads, and removed none. A statement of the booking mix
cost the servers 50 to 60 µs, against an estimated floor of 19. An earlier loss of about 11% had never been isolated.

## Method

Costs are µs of CPU time for a statement, and rates are thousand statements/s. Builds had no profile guidance. No run had an error or a wrong answer.

- *Paired* runs put two clusters, without polling, on the same cores of a busy machine at the same time. Both then suffer the same noise, and threads
  that a change does not affect mostly differ by under 5%. Such cores are never idle, so these runs say nothing about wake-ups or balance.
- *Quiet* runs had a 32-core virtual machine to themselves, for 2 or 3 s each. Its host had other tenants, and one setting varied by up to 30%.

## Where the time goes

| quiet, 8 cores, 512 sessions, no polling, 104,000 statements/s | cost | of which |
|---|---|---|
| Workers | 23.2 | Executor 37%, kernel 13%, session encoding 6%, plan lookup with its assumptions 6%, binding 4% |
| Gateways | 17.3 | About 80% kernel, most of it the application's socket |
| Write thread, with the disk threads | 5.2, 1.1 | Write lists 40%, kernel 26%, sealing frames 7% |
| Standby; spare | 6.5; 3.6 | |

The shares are from busy machines. No function of a worker has over 5%. Its hottest instructions are loads, and a load from an unused page takes 450 ns here,
probably half of it for the address translation. Huge pages in the guest do not avoid that.

## Prefetches that did nothing

Fields of the session still missed the cache, although a prefetcher loads each session two requests ahead. There were two causes.

1. The prefetcher had one queue, but the [scheduler](task-classes.md) lets requests of open transactions overtake the others. So it loaded sessions that were not next.
2. The processor drops prefetches once about 20 are outstanding. A session has 58 cache lines, and the slots of ten leaves have 210.

| ns to issue, and then to read all lines in a dependent chain | no prefetch | prefetches | plain loads |
|---|---|---|---|
| 16 lines | 31; 1,232 | 236; 71 | 474; 68 |
| 32 lines | 40; 2,008 | 262; 516 | 499; 107 |
| 64 lines | 78; 4,990 | 269; 1,682 | 618; 193 |

## Changes

| paired, 512 Unix sessions: workers' cost | before | after | result |
|---|---|---|---|
| The allocator trims its thread caches after 8 MiB instead of 64 KiB, and caches larger blocks | 21.2, 22.5 | 20.8, 21.6 | The first part is kept, with 4 MiB |
| That; a prefetch queue for each class; the requests of one poll are looked up together | 23.8, 22.6 | 23.0, 20.7 | Kept |
| A session is prefetched in parts during the previous request; loads for a batch of leaves; a prefetch in the range estimate | 22.6, 23.2 | 21.9, 23.1 | Kept, but within the noise. Searching leaves fell from 1.7 to under 1.5. |
| The program's code on huge pages, by a preloaded library | 24.6, 23.6, 25.0 | 25.2, 23.9, 25.6 | Not built |
| Reno instead of BBR, likewise; the gateways' cost over TCP | 20.9, 21.8 | 20.7, 21.2 | Not built |

The later program of the second and third row also had unrelated changes. Signing a commit notice took 0.17 µs of the write thread, mostly to create
an HMAC context, which is now reused; the paired runs do not resolve that.

Computing the mask of a session's changed parts still takes 0.4 µs, so its 28 flags still miss the cache. The likely cause is that nothing
prefetches a session whose request resumes after a write list.

### Pages of rows

An autocommit scan with a LIMIT was still mirrored with its rows, because a locking cursor cannot [read them again](reply-regeneration.md). A snapshot can.

| paired, 8 clients, 1,000 rows of 7 columns | mirrored | omitted |
|---|---|---|
| All servers' cost | 721, 708, 751 | 503, 472, 484 |
| Write thread's cost | 113, 112, 117 | 42, 40, 40 |
| Rate | 3.0, 3.2, 3.0 | 4.5, 4.8, 5.0 |

### Waking the application

With pgbench and one-row reads, a third of a gateway's time was the interrupt that wakes the application's core: 7 of 24 µs. A client thread handles one reply and
sleeps before its next one is written. The gateway now orders the writes of one loop iteration by their reader. On loopback it knows that from
the core that processed the request (`SO_INCOMING_CPU`), and on a Unix socket from the process id.

| quiet, pgbench with 12 threads | unordered | ordered |
|---|---|---|
| 2 cores, 256 clients: gateway's cost divided by the primary's | 0.92, 0.89, 0.90 | 0.79, 0.84, 0.84 |
| The same: rate | 26.3, 26.4, 27.3 | 26.0, 28.9, 21.0 |
| 8 cores, 384 clients, beside three idle clusters: rate | 59.1, 60.1, 60.7 | 59.6, 64.2, 49.9 |

So it saves about 2 µs where one gateway thread has large batches, and no gain in the rate is proven. In both slow runs, every thread's cost was higher.

## The number of workers

| quiet | workers | rate |
|---|---|---|
| 8 cores for all servers, pgbench, beside three idle clusters | 3 | 59.6, 64.2, 49.9 |
| | 4 | 56.4, 48.2, 56.6 |
| | 4, no polling | 52.7, 52.0, 49.4 |
| 32 cores, 2,048 Unix sessions | 8, on another machine | 283, 247 |
| | 12 | 289, 331, 281 |
| | 12, with 6 gateway threads instead of 10 | 289, 292, 325 |
| | That, without polling | 272, 268, 293 |
| | 16, with 8 gateway threads | 301, 258, 285 |

A node on [its own 8 cores](separate-machines.md#with-worker-connections) needed 6. So the default is 3/4 of the cores, and stays 3/8 for a node whose peer
address is a loopback address, because its pair then shares the cores. The maximum rose from 8 to 12.

### A loss with 40,000 sessions

That maximum was chosen with 2,048 sessions only. On a contended host, dedaceeb then had a lower rate, an overload at 150,000 statements/s, and stalls
of 650 to 980 ms. So the commits around these changes ran alternately on one quiet machine. No run had an abort, a refusal, an error or a wrong answer.

| 40,000 sessions, everything on 32 cores | 59e1fe25, 8 workers | 08d34a78, 12 workers |
|---|---|---|
| `bench/peak --services 1000 --fault cut`, with TLS: stall, ms | 259, 234, 265 | 271, 282, 226 |
| `bench/peak --services 1000 --rate-fraction 2.5 --duration-s 6`: p99, ms | 6.4, 21.2, 3.2 | 2.9, 4.7, 4.9 |
| Saturation for 4 s, with 500 services and three gateways: rate | 263, 295, 285 | 243, 221, 213 |
| Cores that waited for the host, on average | 1.5, 0.1, 0.2 | 0.4, 1.1, 0.2 |

The stalls and the overload did not recur. **The saturated rate is 22% lower, and the cause is not isolated.** The likeliest is the number of workers:
12 of them, 9 gateway threads, 8 load generators, three write threads and a send thread exceed the cores. Other candidates are the statement counters and the
ordering of replies. A comparison of the setting alone, on a machine where the servers got 11 to 15 cores, was inconclusive:

| busy, one program, over TCP: rate | 8 workers | 12 workers |
|---|---|---|
| 40,000 sessions | 121, 118, 176 | 115, 123, 146 |
| 2,048 sessions | 110, 135, 179 | 101, 108, 159 |

## What limits each target

- **2,048 sessions on 32 cores.** With 12 workers, the write thread is 97 to 100% busy at 3.0 to 3.5 µs, and the followers' at 2.5 to 2.9 are next. 400,000 needs 2.5 on all three.
  No single step is over 0.3 µs; locks together are 0.7. The next design is a thread for locks, on the followers too.
- **8 cores.** Threads that block used only 4.7 to 6.2 of the cores, while on average about two waited for one. Fixing threads to cores gained nothing, and halved the rate
  with 32 clients. Shorter scheduler slices were tried only on a busy machine, without a result. In one later profile there, with 512 clients, system calls were 41% of all servers'
  samples, and `tcp_sendmsg` alone 18%. The primary's workers were 36%, and their largest function 1.3 points of that.
- **2 cores.** Paired with release 13ff551, the servers' total was 58.2, 63.7, 54.4 against 59.2, 55.7, 49.6. The primary's cost is about the same. The gateway
  needs 1 to 3 more, with its [connection journal](gateway-supervisor.md), and the threads beside the event loops 2 more, with the [heartbeats](heartbeats.md).
  `SCHED_BATCH`, meant to enlarge the batches, gave rates of 11.8 and 9.4 against 15.7 and 6.1 on a busy machine, which shows nothing.
- **TLS.** With 4,000 connections, OpenSSL takes 7 of a gateway's 31 µs. Trivial accessors such as `EVP_CIPHER_CTX_get_iv_length` take up to 0.5 µs,
  so most of it is cache misses in each connection's objects. Those are opaque, and cannot be prefetched. It needs a library with a smaller connection state.
- **Few clients.** A read passes between threads eight times, and twice in PostgreSQL. With one client, a statement of the mix took 256 µs and 7.5 TCP segments; with 32 clients, 4.3
  segments; with 512, 2.4, of which 2 are the application's.

## A later profile of the write threads

This is one profile of a clang build of 08d34a78, with 1,024 sessions on 8 cores of a machine at a load average of 50. That inflates the kernel's share. No change followed from it.

| share of the thread's samples | primary | spare |
|---|---|---|
| Kernel; over half of it is context switches and wake-ups | 33% | 23% |
| `memmove` | 6.6% | 6.4% |
| `SessionTable::find_by_id` | | 5.3% |
| Prefetching for lists or records | 2.3% | 5.5% |
| The largest function of the locks, `apply_grant` | 1.9% | 1.2% |

I expected one avoidable copy behind `memmove`. A profile with call stacks showed many callers, led by undo records, the socket's buffer and growing cells. `find_by_id` reads one slot of an
array, so its time is probably a cache miss, which `prefetch_for_records` does not cover. Going from 310,000 to 400,000 needs 22% less time on each write thread, and no single entry offers that.

The `orders` mix of `bench/compare` with 32 clients also ran once there, for 4 s, with pgbench's time for each statement:

| | Holdfast | PostgreSQL 18 |
|---|---|---|
| Transactions/s | 592 | 1,171 |
| A statement of an order's line, ms | 1.7 to 2.0 | 0.4 to 0.7 |
| COMMIT of an order, ms | 5.0 | 5.4 |
| Autocommit increments of one row by 16 clients, a second | 328 | 395 |

Commit latency was the first suspect, but in that run the difference was in the ordinary statements, of which an order runs 26 under its desk's row lock. Gateways, workers and the write thread
were scheduled 210 times a transaction, and waited for a core twice as long as they ran. A busy machine exaggerates that, so it needs a repetition on an idle one.
