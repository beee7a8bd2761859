# One pair on separate machines

The setup is that of [operations.md](../docs/operations.md), without systemd and a pool: three virtual machines with a node
(`buffer_pool` 4GB) and an etcd member each, and TLS everywhere. A load machine has `holdfast bench` and two gateways of two
threads. Each machine has 8 AMD EPYC cores. Traffic passes through tunnels that take up to one core, and a round trip takes 2 to
3.5 ms. The hosts are shared: steal time ranged from 0 to 1.25 cores, so speeds vary widely between machines and minutes.

## Faults at 28,000 statements/s

One load machine ran the booking mix on 18,000 sessions. A cut or a disk limit lasted 20 to 25 s, and hit that machine's etcd
member too. No run had an error, an abort or a wrong answer, and no node exited by itself. After each of the three series,
`check.sql` passed, and the booking count matched the acknowledged commits.

| series | fault | refused commits | longest stall, ms | time to replacement, s |
|---|---|---|---|---|
| Before the fixes | Rolling restart | 0, 0, 0 | 585, 215, 274 | 7 to 14 until a node is ready |
| | 20 IOPS: standby, primary, standby | 0, 0, 0 | 2,042, 1,089, 1,032 | 4.3, 2.7, 2.6 |
| | Cut from standby to primary | 0, 0, **4,571** | 572, 387, 5,802 | 0.4, 0.4, 0.5 |
| Fixes 1 and 2 | Rolling restart | 0, 0, 0 | 306, 507, 1,015 | 13 to 22 until a node is ready |
| | 20 IOPS: primary, standby, primary | 0, 0, 0 | 901, 2,104, 1,072 | 2.7, 2.5, 2.6 |
| | Cut from standby to primary | 0, 0, 0 | 802, 530, 576 | 0.5, 0.4, 0.4 |
| Fixes 1 to 3 | Cut from standby to primary | 0, 0 | 538, 423 | 0.4, 0.4 |
| | Cut from primary to standby | 0 | 473 | 0.3 |

The 4.3 s include timeouts of etcd. The database grew from 0.8 to 3.1 million bookings; whether that explains the slower restarts
was not measured. In two rolling restarts, a primary also handed over for being slow, with round trips of 78 and 36 ms.

### The refused commits

They came after the cut had healed. The former standby began to catch up, and statements took up to 355 ms, probably because that
congested the primary's link. The standby took over, although frames still arrived. Neither other node had the sessions, and the
next admission took 7.7 s.

| cause | fix |
|---|---|
| 1. An echo that was 350 ms old counted as a one-way cut | Batches and acknowledgements report how long their sender has received nothing. While that is short, an echo may be 1.1 s old. It still has a limit, because a primary on so slow a link can admit nobody, and so never hands over. |
| 2. The deposed primary rejoined after 4 s, and a second follower's request restarted the image round | It waits for the end of that round |
| 3. With only that, the simulation gained 50 of 200 ms: the second round made the first follower lag | While commits wait, the next round waits `failure_timeout` longer |

The fault occurred once, so the later runs prove little. `replica_test.cpp` reproduces the causes. The catch-up itself is not paced.

## The peak

Two load machines offered 60,000 statements/s on 40,000 sessions for 65 s, after 12 s of warm-up. Percentiles are those of the worse
machine. No run had a refusal, an error or a wrong answer, and `check.sql` passed at the end. CPU use includes polling.

| commit | idle stacks | primary | workers | statements/s | p50, ms | p99, ms | CPU %: write thread, each worker, send thread |
|---|---|---|---|---|---|---|---|
| 76a19c3 | 1,024 | A | 2 (default) | 34,613 | 1,614 | 25,690 | 95, 90, 8 |
| 4ce3b73 | 65,536 | A | 2 | 51,657 | 422 | 7,406 | 96, 89, 26 |
| 4ce3b73 | 65,536 | B | 3 | 59,535 | 19 | 362 | 96, 56, 43 |
| 4ce3b73 | 65,536 | B | 2 | 59,874 | 16 | 210 | 95, 80, 65 |
| 76a19c3 | 1,024 | B | 3 | 54,225 | 303 | 4,145 | 92, 65, 30 |
| 76a19c3 | 1,024 | B | 2 | 59,979 | 12 | 161 | 94, 79, 81 |
| With fixes 1 and 2 | Gradual | B | 2 | 58,818 | 65 | 4,358 | A takeover: B was silent for 256 ms, amid 1.25 cores of steal time |

Two profiled runs of 30 s like the first gave 41,216 and 38,317. So the peak held in three of seven runs, only on the faster machine,
and without headroom. There the write thread's profile is flat: 31% calls from workers, 22% input.

At 3,000 statements/s on 2,000 sessions (one run, 76a19c3, A), the two machines had medians of 7.0 and 6.3 ms, and a p99 of 14.8 and
14.0 ms. The best p99 at the peak is 11 times that, against a target of 1.5. TCP round trips to the primary took 2.9 and 3.5 ms, and to
the standby 3.2 ms. So the medians are 2.3 and 1.9 round trips, against a target of 2.2.

### Idle stacks

In overload, a worker spent 21% of its time in `munmap` and 5% mapping stacks, because the number of running requests swung by more than
the pool's 1,024. Now a thread unmaps at most one surplus stack in 5 ms, when a task ends. The cost is that a thread without
requests keeps the stacks of its last burst.

| 80,000/s offered on 16,000 sessions, alternating runs of 15 s on A | statements/s |
|---|---|
| Unmapped at once | 39,069, 42,359, 35,339 |
| Gradually | 64,268, 43,698, 43,270 |

A wrong guess was that a third worker made the peak hold; the primary had moved to B. A first comparison was discarded after one
run, with 36,639 statements/s and 18,154 errors, because its script restarted the pair on too short a schedule.
