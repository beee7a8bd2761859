# Latency between the driver and the engine

## Problem

A lookup executes in under 20 µs and took over 400 µs at the driver. It passes between processes six
times: gateway, primary, standby, primary, gateway, driver. Each hop woke a sleeping core.

A preloaded library recorded every `send`, `recv`, `epoll_wait`, `pwrite` and `fdatasync`:

| cost, µs | blocking | polling |
|---|---|---|
| `send` on the engine thread, median | 20 | 9 |
| From the end of a `send` until the receiver's `epoll_wait` returns, in sampled hops | 5 to 30 | 0 to 3 |
| `recv`, median | 2 | 2 |
| WAL `pwrite` and `fdatasync`, medians | 110 to 165 each | the same |

The floor of a statement is six sends and receives, about 70 µs, plus execution. A COMMIT adds one
write and sync, in parallel on both nodes, and waits for the sync in progress. The flush marker leaves
15 µs after the sync ends, so group commit adds no delay of its own. The gateway makes no system call
beyond one `recv` and one `send` on each side; its kernel time is loopback delivery and wake-ups.

**Method.** `holdfast bench`, READ COMMITTED, 600 services, 2 s runs, variants in alternation; servers on
8 cores with three one-thread gateways, the generator on 4 others. The virtual machine's other 20 cores
were compiling (load average 60 to 100), which slowed the engine to half its usual speed, and builds
shared the disk. Two runs of one binary differed by up to 50% in rate and more in p99, so the medians
are the reliable figures. One run reported 8 empty cursors in its first second. Its script did not wait
for the load of the data, and an overlap gives exactly that report; 13 runs right after a complete load
did not. No other run had an error, a refusal or a wrong answer.

## Order of work on the engine thread

The loop flushed output only after all timers, so a sealed frame waited for the whole next round of
requests. Each round also began with a 200 µs slice of any long task, and the WAL writer queued behind
all requests twice in each sync. Now each timer's output is flushed at once, rounds of requests
alternate with slices of 50 µs or half the last round, and the WAL writer runs first. These changes
were measured together, without polling, and the later binary also had unrelated changes:

| measurement, ms | before | after |
|---|---|---|
| Lookup p50 at 5,000/s beside a repeated full-table aggregate | 1.24, 1.20, 1.26 | 0.45, 0.43, 0.46 |
| Lookup p99, the same | 1.93, 1.78, 1.80 | 0.94, 0.88, 0.98 |
| The aggregate itself | 398, 428, 502 | 475, 382, 402 |
| COMMIT p50 at saturation, 256 sessions, as a multiple of lookup p50 | 4.3, 4.6, 4.5 | 2.0, 2.0, 2.0 |
| p50 of all statements at 10,000/s | 0.46, 0.46, 0.38 | 0.50, 0.40, 0.41 |

Rounds had a fixed budget of 400 µs. Now the budget starts at 200 µs and grows to 1 ms while a backlog
lasts, and a published commit runs before new requests. One binary with and without these two changes:

| saturation, 256 sessions | before | after |
|---|---|---|
| COMMIT p50, ms | 16.1, 16.9, 19.3 | 11.6, 13.5, 13.6 |
| p99 of all statements, ms | 18.9, 19.8, 22.8 | 13.2, 15.2, 15.9 |
| Kernel time of the engine thread, µs a statement | 5.4, 5.1, 7.0 | 3.9, 5.3, 5.7 |
| Kernel time of the standby, which stops polling | 16.4, 16.8, 12.4 | 3.3, 5.5, 2.9 |
| Thousand statements/s | 29.9, 28.8, 24.9 | 32.5, 26.3, 26.8 |

With 32 sessions, and at a fixed rate, the difference was within the noise.

## Blocking against polling

`PollingPolicy` polls for up to 500 µs while the mean of the recent waits is under 250 µs. It calls
`sched_yield` between polls, because the awaited thread may be queued on the same core. If other threads
take half of the polling time, it stops for 2 ms to 2 s. `polling = "off"` selects blocking.

| 10,000 statements/s, µs | blocking | polling | polling and a network thread |
|---|---|---|---|
| p50 | 501, 401, 409 | 236, 227, 233 | 200, 267, 232 |
| p99 | 1871, 1471, 1311 | 1359, 1103, 1175 | 943, 1911, 1231 |
| COMMIT p50 | 1199, 999, 967 | 755, 735, 779 | 611, 731, 743 |
| Cores used by all servers | 2.0, 1.9, 1.9 | 4.2, 4.1, 4.3 | 6.0, 5.9, 6.1 |

With one session, p50 was 403 µs blocking, 147 with polling nodes and gateways, 138 with a polling WAL
thread too, and 82 with a polling generator too (one run each). The WAL thread's own gain is within the
noise; it spares the engine thread a wake-up for each sync.

| all servers on 2 cores | blocking | polling |
|---|---|---|
| p50 at 5,000/s, µs | 381, 473, 429 | 431, 379, 431 |
| p90 | 827, 1047, 939 | 1127, 991, 1047 |
| Saturation, thousand statements/s | 19.5, 16.8, 15.6 | 16.2, 18.0, 19.0 |

The back-off works, but nothing is gained, so the default is `off` below four cores.

## A network thread

Commit 6778238 moves a node's sockets to a second thread when `HOLDFAST_NETWORK_THREAD` is set, and
commit f3b4fe1 removes it. Latency is in the table above: no gain. At saturation:

| | engine thread only | network thread |
|---|---|---|
| Kernel time of the engine thread, µs a statement | 7.0, 3.9, 5.4 | 1.1, 1.3, 1.7 |
| Thousand statements/s | 21.8, 32.7, 22.5 | 28.5, 34.3, 25.4 |

It frees about a tenth of the engine thread for one more core on each node. It also breaks the rule that
a timeout never precedes input that arrived during a pause. So it was removed. Parsing stays on the engine thread, and no variant moved it.

## A thread for `send` alone

At 40,000 sessions the kernel was 17 to 27% of the engine thread, and `send` more than two thirds of
that, because loopback delivery and the receiver's wake-up run inside the call. `SendThread` takes only
these calls, so input and timers stay on one thread and the rule above holds. The loop delegates a call
only while it has other work due and the thread is polling, and takes the call back if it needs the
socket first. A descheduled thread therefore costs little, and an idle node has no polling thread.
The first version could go to sleep without seeing a call that was queued while it was descheduled. The call
then waited for the socket's next write or an idle loop. The thread now searches once more after it has
announced its sleep, and the loop checks the announcement after it has queued a call.

| 2,000 services in tmpfs, one binary, alternating | engine thread only | with `SendThread` |
|---|---|---|
| Saturation with 256 sessions, thousand statements/s | 70.8, 65.6, 66.2 | 82.6, 72.9, 78.7 |
| p50 at 35,000/s with 1,000 sessions, µs | 313, 293, 391 | 214, 215, 203 |
| p99, the same | 1447, 947, 1479 | 819, 1063, 595 |

It costs one more busy core on a loaded primary, and is off together with polling.

## On separate machines

[reply-release.md](reply-release.md#method) describes the machines. Their round trip drifted between about 2
and 4 ms, which hides small differences, except in the runs that were made at the same time.

| | blocking | polling |
|---|---|---|
| 1,000/s, run at the same time: p50, ms | 3.74, 5.15, 5.47, 4.48, 4.70 | 3.74, 5.18, 5.44, 4.45, 4.74 |
| 10,000/s: p50 | 4.8, 7.6, 4.6 | 3.8, 5.0, 9.3 |
| The same: p99 | 9.6, 17.5, 9.9 | 7.1, 11.2, 18.8 |
| 1,024 sessions: thousand statements/s | 52.3, 49.8, 49.8 | 36.8, 50.5, 40.2 |

Polling gains nothing measurable beside a round trip of 2 ms; at 1,000/s the policy hardly polls. Two of
three saturated runs were slower with it. The tunnels that carried the traffic ran on the same four cores,
which may be the cause; it was not profiled.

| commit 6778238 | engine thread only | network thread |
|---|---|---|
| 10,000/s: p50, ms | 4.6, 8.1, 4.6 | 5.1, 6.4, 4.4 |
| The same: p99 | 10.6, 18.0, 10.4 | 13.9, 16.4, 10.0 |
| 1,024 sessions: thousand statements/s | 33.0, 33.1, 29.7 | 34.2, 47.8, 45.4 |

The network thread again leaves latency unchanged, but raises the mean saturation rate by a third, more than
on one machine. These connections used TLS, which that thread also takes over. `SendThread` was not measured here.

## Gateway threads

pgbench with `SELECT 1` and 128 clients, one gateway; latency is that of the booking mix at 10,000/s.

| threads | thousand statements/s | lookup p50, µs |
|---|---|---|
| 1 | 71, 77, 64 | 245, 199 |
| 2 | 118, 135, 132 | 220, 253 |
| 4 | 171, 222, 210 | 313, 240 |

More threads poll less often at a low rate, and cost the primary a `send` each. The default is half of
the cores, and at most four.

## The tail

| cause | evidence | state |
|---|---|---|
| Faults of fresh huge pages | 7 to 9 ms gaps on the engine thread | See heap-reserve.md |
| Other writers on the disk | WAL syncs of 30 to 80 ms while other processes wrote 2 GB/s | Outside the product. The first guess, the preparation of WAL segments, was wrong. |
| Checkpoints | For 0.5 s, the p90 of a WAL sync rose from 0.23 ms to between 0.35 and 0.88 ms | Open: checkpoint writes are not paced |
| Scattered page writes | 11 KiB a write, each with two thread wake-ups | Up to eight writes now share a hand-off; its effect on latency was not measured |
| The generator | At 40,000 sessions its send delay is 27 µs at p50 and 95 to 260 µs at p99 | It polls too, at higher rates |
