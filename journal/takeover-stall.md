# The stall of a takeover at peak

All runs are `bench/peak --rate-fraction 0.4`: 24,000 statements/s on 40,000 sessions, with 18,600
open transactions and 2.9 million locked rows. The cluster and the generator shared 12 cores of a
machine that builds and tests kept busy. The data was on tmpfs unless stated.

## SIGKILL

COMMIT stalled for 552 ms, and other statements for 275 ms. The logs and the timeline split this up:

| phase | ms | cause |
|---|---|---|
| Until the standby sees its connection close | About 50 | Linux frees a process's memory before it closes the descriptors |
| Takeover | 52 | `SessionServer`'s constructor read 40,000 cold sessions |
| Until the first reply | 125 | Thousands of waiters were first in the ready queue, each to get a stack and repeat its statement |
| Admission | 245 | Each step of the role controller queued behind the backlog of requests |

Wrong guesses: the spare's lag in applying or syncing, and planning on the new primary. With nothing
done about either, an admission takes 3 to 4 ms. Stacks are still mapped one at a time, but no
longer before the first request.

The next table has one run of three kills in each row. Each change was switched off alone.

| build | longest stall, ms |
|---|---|
| All three changes | 24 and 37 (two kills); on the disk 40, 34, 41 |
| Sessions and waiters resumed in the constructor | 210, 240, 198 |
| No child process that holds the address space | 76, 105, 68 |
| Role controller at normal priority | 30, 43, 62 |

**Resuming beside requests.** Snapshot pins were the reason for the walk, because a purge must not
overtake them. One snapshot at LSN 0 now blocks all purges until a background task has restored
them. Waiters keep their tickets in the mirrored lock table, so the time of their restart cannot
reorder them. The cost is that a waiter whose lock is released meanwhile is granted late, which the
benchmark counts as a lock wait. `bench/mass-takeover locks` includes that time: with 3 million
point locks and 10,000 waiters, 1,000 holders committed within 22, 23 and 25 ms, and all waiters
within 350, 339 and 359 ms. After a pause it was 258 and 566 ms. Restarting a waiter only at its
grant was not built: its timeouts and deadlock checks need the task.

**The address space.** A child from `clone(CLONE_VM)` keeps a reference to the memory, so the node's
exit skips freeing it. Sharing the descriptor table too would let the child close the peers' sockets
first. It was not built, because the lock on the data directory would outlive the node, and a quick
restart could fail. Valgrind does not support this kind of clone.

A pause costs `failure_timeout` and a tick more: 302, 349 and 417 ms. The cluster for a cut also has
TLS, a router and three etcd members, and was overloaded on these cores at 0.4 (p50 6 ms): 472 and
564 ms. At 0.3 it was 404 and 415 ms.

## Many client connections

Heartbeats at 100 ms would be 800,000 system calls a second for 40,000 clients, and each client
retried a dead node 12 times a second. This was calculated, and not run. A node now announces 5 s to
all clients after its first 512.

The machine's limit of 20,000 open files allowed 19,000 connections. They all had their answer after
1,333, 1,477 and 1,411 ms, so **the target of 1 s is missed**, and 40,000 would take about twice as
long.

| phase | ms | limit |
|---|---|---|
| Detection | 285 | The peers' sockets had not closed before `failure_timeout`; the dying process also had 19,000 others to close |
| Announcing the epoch | 310 | One `send` per client, at 16 us on loopback, where it includes the receiver's work and its wake-up |
| Requests | 750 | 39 us each, for a `recv`, a simple-protocol statement and a `send`, all on the engine thread |

Announcing in 50 groups brought the first reply from 567 ms to 308 and 325 ms, and did not help the
last. Three system calls per client on one thread exceed 1 s for 40,000 clients by themselves.
Meeting the target needs socket threads beside the engine. Through gateways, the same sessions need
a few calls in total.

## Rejoining without a spare

A restarted primary took 1.9 to 2.6 s to get the sessions. The image round outran it, pushed it out
of the 32 MiB frame buffer, and started again when it came back from the WAL; one log had 22 such
returns. The round now waits while its follower is 2 MiB behind, and the residency hints follow it.

| build | in sync after a restart, s | after a resume, s |
|---|---|---|
| Paced round with a yielding task's share | 1.97, 2.27 | 1.57 |
| 4 ms slices while commits wait | 1.59, 2.54 | 1.48 |

So **the target of 2 s is met only when the last checkpoint is recent**. In the profile of the 2.27
s case, the round took 1.1 s, limited by the primary at about 12 us a session. The replay of up to
30 s of WAL into an empty pool took 0.95 s, a quarter of it in waking threads for single page reads;
after a recent checkpoint it took 0.1 s. A lower `checkpoint_interval` bounds the replay, for more
page writes. Sending each statement text once per round, instead of once per session, [came later](rejoin-and-stream-size.md).

## An empty node joins

| build | copy of 550 MiB, MB/s | p99 in the worst second, ms | p99 before, ms |
|---|---|---|---|
| One 1 MiB read or write at a time; unpaced round | 667 | 22 | 0.7 |
| Four of 256 KiB, verified on a job thread; round paced by the follower | 527, 572, 422 | 141, 76, 68 | 1.0, 28, 2.3 |
| The round and the hints get 100 us in every 800 | 994, 449 | 6.3, 5.1 | 1.7, 1.2 |
| Twelve chunks in flight (not kept) | 574, 405 | 137, 28 | 1.5, 3.6 |
| Four in flight again; frames follow the WAL at once | 743, 462 | 11, 8.1 | 1.1, 2.6 |

The limit, from the disk and loopback probes, was 1,230 to 1,650 MB/s, so **both targets are missed
on loopback**. The bad seconds were in the image round, not in the copy: a yielding task gets a
third of the thread, and the primary did not have a third to spare. The paced round takes 2 to 4 s
instead of 1. The 137 ms with the paced round is not explained; a test suite was running on the
other cores. Seconds without a join also reached 6 to 11 ms in these runs, so the noise is as large
as the remaining effect.

The pipeline gained no bandwidth that exceeds the noise; it was kept for its shorter steps. The
largest entry in the primary's profile is waking the read and job threads, on cores that the polling
gateways and generators kept full. Every byte also passes through `send` on the engine thread. A
copy at loopback speed needs its own thread and socket. A link of up to about 500 MB/s should be 70%
used, but none was tried.

## A kill during a sale opening

`bench/sale-opening --kill-after-s 1` had stalled for 1.1 to 1.3 s. With write lists, worker connections and `SKIP LOCKED` on workers, one run at a load average of 44 stalled
bookings for 418 ms and buyers for 514 ms. Nothing in the takeover had changed.

## At the full peak with TLS

At bf4d3897, three runs of `bench/peak --fault kill pause cut` on an idle machine stalled for 213, 158 and 244 ms after the kill, 228, 274 and 275 ms after the pause, and 294, 321 and 333 ms after
the cut. The takeover itself took 15 to 41 ms, so the rest is the new primary's backlog. These causes were found, by profiles at 30% of the peak and by reading:

| Cause | Evidence | Change |
|---|---|---|
| Every worker sampled each table for its first plans | 270 ms of CPU time, 70% of the workers' extra work | Short statements take no sample. |
| The write thread computed the TLS handshake of each worker connection | Over 2 ms each on this machine | They run in jobs. |
| Each check of a silent primary visited every session | Reading | Once for each LSN |
| Gateways resent their lock waiters first, being the oldest requests | Reading | Requests older than 750 ms go last. |

The gain of each is unmeasured, because the machine was saturated.

### A timeline

`perf record` around a pause, at 60% of the peak with TLS and a load average of 35, split a stall of 240 ms: 81 ms to detect it, 24 ms for the takeover, and the rest for the backlog.
In 250 ms, the new primary's workers used 334 ms of CPU time.

| Cause | CPU time, ms | Change |
|---|---|---|
| Every session's settings were parsed, for its idle timeout | About 55 | Followers parse them. |
| All 40,000 sessions were adopted at once, ahead of the resent requests | About 16 on workers, and 16 on the write thread | 512 in each millisecond |
| TLS handshakes of worker connections | About 35, on the primary alone | They start 250 ms later. |
| Three visits of every cold session before the first reply | 2.5 for the one that was sampled | Prefetching |

The gain of each is unmeasured.

## On a busy host

Temporary log lines split two takeovers of 08d34a78, at the full peak with TLS, under `perf`, at a load average of 47 on 32 cores.

| phase, ms | kill | pause |
|---|---|---|
| Detection | 50 | 189 |
| The third node and the voters answer | 9 | 7 |
| The spare connects to the standby | 27 | 14 |
| It catches up | 19 | 5 |
| Paxos | 10 | 2 |
| Start of the epoch | 5 | 5 |
| Until the admission, beside 4,900 and 8,000 resent requests | 52 | 84 |
| Adoption of all sessions | 6,974 | 4,649 |

The paced adoption was a regression there. Each of its 79 slices waited for the slowest of 12 workers, and meanwhile nothing was purged and no lock waiter ran.
An idle machine did not show it: a cut stalled 59e1fe25 for 259, 234 and 265 ms, and 08d34a78 for 271, 282 and 226 ms.

| Change | Gain by itself |
|---|---|
| The spare keeps an authenticated connection to the standby. | The change of roles took 6 to 14 ms in nine takeovers, instead of 18 to 30 ms. |
| The adoption follows the clock, at 256 sessions a millisecond. | Unmeasured |
| A client resends all but 16 of its lock waiters 150 ms later. Each cost the write thread about 4 us, ahead of other connections' requests. | Unmeasured |
| The image round takes a longer slice after a late sleep. | Unmeasured |

Two guesses were wrong.

- **The spare cannot always use the open connection.** Ten simulator cases and two fault tests failed: the new connection also proves that the standby accepts any.
  The open one is now used only if the spare has lost the primary too.
- **A schedule of 100 us for each waiter's restart is too fast.** Two runs had a second rise of the latency, for up to over a second. It is now 500 us.

These are all runs of `bench/peak --rate-fraction 0.6 --think-ms 1364 --services 1000 --fault kill pause cut`, in their order, with clang builds.

| build | etcd | load average | p50, ms | stall after a kill; a pause; a cut, ms |
|---|---|---|---|---|
| 13d79481, with 100 us | Empty | 40 | 7.4 | 546; 459; 421 |
| 08d34a78 | Empty | 39 | 2.5 | 156; 285; 264 |
| 13d79481 | Empty | 41 | 1.9 | 149; 384; 265 |
| With 500 us | Stopped | 28 | 1.2 | 74; 302; 246 |
| 08d34a78 | Stopped | 27 | 0.7 | 106; 148; 200 |
| With 500 us | Stopped | 51 | 582 | No result |
| 08d34a78 | Stopped | 54 | 30 | 742; 621; 574 |

**The host's noise exceeds any gain in the stall, and the target of 200 ms is missed.** Its jitter also raised the detection of a silence to between 78 and 134 ms.
The six complete runs had no refusal, and correct data. The other was overloaded from its start. Its primary handed over for a slow disk, which all nodes shared, and the next one was paused 14 s later.
It had 62,079 refusals and a stall of 11 s, and ended before its data check.

With 641 MB, at a tenth of the peak, an empty node's join raised the p99 from 4.8 to 7.2 ms in one run. A join with 5 GB at the peak is unmeasured.

## Lock waits in the fault tests

Four runs of two fault tests exceeded 3 s on overloaded machines, and I first looked for a waiter that a takeover restarts late. All seven violations were lock waits, four of them without any
takeover, and no other statement was late. The workload's holder keeps its lock for over ten round trips. The checker now counts a waiter's delay from when the last
earlier transaction asked to end.
