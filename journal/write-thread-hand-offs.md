# What the write thread paid for talking to other threads

With [session workers](session-workers.md), the write thread still needed 9 µs a statement, the peak's p99 was 3 ms, and a takeover
left a backlog of 2.5 s. Its profile was flat, but about a third of it was communication rather than work.

| cost on this virtual machine | measured |
|---|---|
| Round trip of a cache line | 110 to 120 ns between some cores, 410 to 430 between others |
| Waking a blocked thread, for the waker | About 18 µs: the profile's time in `eventfd` writes, divided by the workers' context switches |
| `send` on loopback, which includes the receiver's wake-up | 9 to 27 µs |

## Method

Whole runs of one program differed by a factor of two, because builds shared the machine's caches. So a temporary flag in shared
memory switched between variants every 100 ms under one load, and each variant's statements and latencies were counted apart. A cell
with three numbers has the ratios of three consecutive parts of such a run. Five identical variants differed by up to 5% in most
parts, and once by 21%, so **a single ratio proves nothing**. Builds had no profile guidance. Changes that a flag could not switch
have only profile shares, or runs before and after.

## Kept

| change | cause | effect by itself |
|---|---|---|
| Executors of writing plans stay on the write thread, and a plan without columns starts its result on the worker | A worker bound an executor, and the write thread ran it, so all its lines crossed twice | Not switchable. 8 cores, one run before and after: TPC-B-like 65 to 79 thousand statements/s, bookings 98 to 111 |
| A locking lookup of one row runs on the write thread | It made one call for the table's lock and one for the row's | Bookings 1.01, 1.03, 1.06, which is within the noise. At the peak its median fell from 0.22 to 0.06 ms above that of BEGIN |
| A worker's rounds are short | Its calls and replies waited for up to 1 ms of other requests | With 250 µs: bookings 0.98, 1.13, 1.15; TPC-B-like 1.09, 1.11, 1.00. The final 100 µs were not compared with that |
| A worker starts no request while 64 of its calls are queued | A backlog consisted of suspended tasks, each with a new stack, and ignored [task classes](task-classes.md) | None with 256 sessions. Not measured alone in a backlog |
| Messages hold their captures inline | A batch of one or two statements was a chain of about 14 dependent remote misses; now about 6, by count | Not switchable, and not measured alone |
| Encoding through a 256-byte buffer | One `push_back` call for each byte | 3% of the write thread's profile before |
| A loop polls for 8 times its mean work between waits | Once rounds took 1 ms, all others blocked, and wake-ups took 10% of the write thread, which lengthened its rounds further | Idle machine, peak: p90 from 2.45 to 1.57 ms. 8 cores: no change |
| A loop tolerates interruptions of 700 µs before it stops polling | The servers' own threads triggered the back-off, for up to 2 s | With no back-off at all, at the peak: median from 0.70 to 0.54 ms |
| No `recv` and no wait during a delegated `send` | `recv` slept on the socket's lock, and took 21% of the write thread at the peak | 8% afterwards. No measurable change of the median |
| Replies and frames go to the socket's buffer without an intermediate copy | With 12 KB replies, copies were 12% of the write thread | 6% afterwards, in another profile |
| Restarted waiters queue behind new requests, 2 for each worker at a time | Each maps two stacks, about 80 µs. In batches of 16 they left other statements a tenth of the thread for 300 ms | With the rows above: the stall after SIGKILL fell from 955 to 105 ms |
| For 2 s after a takeover, new transactions get as many turns as open ones | They waited behind the whole backlog | Stall after a pause, one run each: 611 and 387 ms |

## A writing statement whole on the write thread, or its reads on the worker

Commit 1fc0d93 runs an UPDATE on its worker, and makes each lock request and each write a call. Commit e4c2888 removes that.

| 8 cores, 256 clients | rate, relative to the whole statement on the write thread |
|---|---|
| Booking mix | 0.99, 0.97, 1.03 |
| TPC-B-like | 0.97, 1.00, 1.06 |
| sysbench | 0.95, 0.99, 0.95 |

The write thread must find the leaf again to write it, so it saves only the expressions, and pays as much for the second call. An
UPDATE of many rows would also pay round trips for each. So the statement stays whole.

## Tried without a gain

| variant, on 8 cores unless stated | result |
|---|---|
| Longer polling for the WAL thread too | 0.83 to 1.04, mostly below 1. A thread that has yielded waits behind a busy one, whereas a woken thread gets an idle core. I first blamed the workers' polling |
| No send thread | TPC-B-like 0.94 at first, and no difference later. At the peak on 20 cores the median rose from 0.66 to 1.07 ms, so it stays |
| No polling at all | Bookings 0.96 to 1.04, sysbench 0.86 to 0.95 |
| Rounds of 250 µs on the write thread | TPC-B-like 0.92; saturation with 40,000 sessions 0.46 to 0.64 |
| Time slices of 100 µs from `sched_setattr` | 0.93 to 1.06 |
| A core reserved for the write thread | Single runs: none within the node; 10 to 25% if every other process avoids it too, which a node cannot arrange |
| A third worker | No higher rate in any mix |
| A gateway flushes only 4 to 32 sockets before it reads again | 1.0, and select-only 0.84 with 4. The guess was a convoy in which gateways and engine take turns |
| `RWF_DSYNC` instead of `fdatasync` | COMMIT's median at the peak: 1.15 against 1.12 ms |
| `pause` instructions between polls; other prefetch sizes | Within the noise at the peak |

## What limits each target now

**p99 of 1 ms at the peak.** COMMIT is 7% of the statements, so the p99 is about its 85th percentile. On the idle machine that was
1.7 ms, while the p99 of all other statements was 1.07 ms. Suspending checkpoints gave 1.5 ms, and pacing them 2.5 times slower
1.6 ms. A write and a sync take 0.25 to 0.35 ms on a disk that three nodes share, and a commit waits for the sync in progress too.
Overlapping syncs was not built: the virtual disk has one queue, and I estimate 0.05 ms. These are the medians of a statement's
stages, from timestamps at the peak on 12 cores:

| gateway to write thread | to the worker | execution | to the write thread | standby's round trip | to the gateway | between gateway and driver, both ways |
|---|---|---|---|---|---|---|
| 20 to 46 µs | 5 to 15 | 25 to 49 | 10 to 31 | 59 to 97 | 22 to 39 | The rest of 320 |

**200,000 statements/s.** The write thread is saturated. Its profile has no entry above 6%: locks and versions take about a quarter,
the kernel and polling a fifth, and execution, client messages, calls, and frames with the WAL about a tenth each. Moving client
connections to the workers was not built. It would save an estimated 15%, and need the reply rule and routing on every thread.

**Multiples of PostgreSQL on 8 cores.** The cores are the limit, not one thread. Under sysbench, the gateways use 1.8 to 2.0 cores,
mostly to wake clients, the workers 1.3, the write thread 0.85, standby and spare 0.9, and sends and syncs 0.4. Eleven busy threads
leave the rest unusable: the write thread waits for a core 15% of the time, and the WAL thread 30%. Three replies of 12 KB in each
transaction also travel to both followers. Regenerating them as [cursor rows](reply-regeneration.md) are would save an estimated
tenth of the total, but needs a pinned snapshot for each idle READ COMMITTED transaction, and the same row order on a new primary.

## Misses without a known cause

- **Two cores are slower than release 0.1.0:** 0.77 on bookings and 0.82 on TPC-B-like, in three alternating runs of profile-guided builds.
  The [inline copies](profile-guided-build.md#inline-copies) may explain a part. Three consecutive 4 s runs of TPC-B-like gave 22.1, 21.8
  and 26.1 thousand statements/s for 0.1.0, 19.8, 24.0 and 22.0 for a plain build, and 21.6, 21.2 and 21.9 with a profile and without
  inline copies. Those ranges overlap, and no thread's share differed much.
- Three consecutive runs at saturation with 40,000 sessions fell from 144 to 121 and 109 thousand statements/s.
- A cut link stalled statements for 505 ms, against 390 after a pause.
