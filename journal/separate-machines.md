# One pair on separate machines

The setup is that of [operations.md](../docs/operations.md), without systemd and a pool: three virtual machines with a node
(`buffer_pool` 4GB) and an etcd member each, and TLS everywhere. A load machine has `holdfast bench` and two gateways of two
threads. Each machine has 8 AMD EPYC cores. Traffic passes through tunnels that take up to 1.6 cores, and a round trip takes 1.5 to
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

Two load machines offered 60,000 statements/s on 40,000 sessions, with `bench/fleet run --pairs 1 --machines 2 --think-ms 1364
--sslmode require`. That keeps 20,000 transactions open and 3 million rows locked. The low rate was 3,000 statements/s on 2,000 sessions.
The profile-guided build of fc0a065 ran them in this order on 2,000 services, each for 60 s after a warm-up. No page missed the cache.

| run | statements/s | p50, ms | p99, ms | maximum, ms | round trip to the primary from the load machines and the standby, ms | busy %: write thread, each worker | primary's steal time, cores |
|---|---|---|---|---|---|---|---|
| Peak | 59,767 | 13.1 | 167 | 327 | 3.1, 2.6 | 87, 73 | 0.43 |
| Low | 2,997 | 4.45 | 11.4 | 42 | 2.0, 1.7 | 27, 11 | 0.25 |
| Peak | 59,836 | 10.4 | 778 | 1,013 | 2.5, 1.7 | 89, 76 | 0.10 |
| Low | 3,000 | 3.82 | 9.5 | 19 | 1.8, 1.5 | 27, 11 | 0.24 |
| Peak | 59,261 | 18.7 | 1,065 | 1,534 | 2.8, 2.7 | 90, 78 | 0.44 |
| Low | 3,016 | 5.25 | 12.7 | 49 | 2.2, 2.2 | 31, 12 | 0.62 |
| Peak with SIGKILL | 59,856 | 16.9 | 1,647 | 2,059 | 2.7, 3.2 | | 1.2 before the kill |

No run had an abort, a refusal, an error, a wrong answer or a lost commit. `check.sql` passed, and the 1,160,172 new bookings equalled
the commits. Round trips are medians of ICMP echoes during the run.

- **The pair serves the peak, without headroom.** Every arrival was served, but the third run ended 1.5 s behind.
- **The p99 misses its target** of 1.5 times that of the low rate: it is 15, 82 and 84 times as high. Open transactions
  [go first](task-classes.md), so their statements had a p99 of at most 68 ms, and BEGIN, searches and lookups did the queueing.
- **The median at the low rate misses its target** of 2.2 round trips: it is 2.4, 2.3 and 2.4.
- **The stall around SIGKILL misses its limit** of 1 s. The standby took over after about 40 ms, and had a standby after 150 ms. No
  statement of an open transaction took over 366 ms. The longest stall was due 1.2 s before the kill, when the primary was already
  over 1.7 s behind. In one run of 8aecd12 without such a backlog, the figures were 173 and 1,675 ms: the new primary served half
  the rate for 1.3 s. Page allocation led its write thread's profile then, so the first use of task stacks is a likely cause.

### The limit

The write thread saturates first, and its profile is flat. With polling off, reading and handling input takes 23%, calls from workers
16%, sends 9% and commits 7%. Decryption is 6 points of the first. The top leaves are `memmove` (7%, a third of it copying held
replies) and the search for a session's token (3%). The tunnels take another 1.4 cores of the primary.

A plain build of 8570267 ran each setting twice for 30 s, alternately, on one primary of another set of machines. All runs served
59,360 to 59,895 statements/s without a failure.

| setting | p50, ms | p99, ms | busy %: write thread | each worker | steal time, cores |
|---|---|---|---|---|---|
| 2 workers (default) | 8.8, 8.0 | 180, 83 | 84, 87 | 62, 63 | 0.11, 0.12 |
| 3 workers | 7.3, 6.8 | 111, 29 | 87, 82 | 45, 42 | 0.05, 0.03 |
| 4 workers | 11.5, 7.2 | 434, 99 | 90, 84 | 39, 38 | 0.17, 0.05 |
| 2 workers, polling off, and so no send thread | 15.0, 13.6 | 659, 436 | 96, 95 | 69, 67 | 0.14, 0.16 |

`perf` ran during the first run of the first and last rows. Three workers had the best runs, but also the least steal time, so the
default stayed. Earlier commits (76a19c3, 4ce3b73) had served 34,613 to 59,979 statements/s, and held the peak in three of seven runs.

### Copies in the profile-guided build

The workers were busier in the profile-guided build than in a plain one. With a profile, GCC expands `memcpy` inline: the program has
1,368 `rep movs` against 124, and `std::string::append` leads the write thread's profile with 5%. Three builds of fc0a065 ran in rotating
order on one primary, for 30 s at half the peak, because one load machine had become too slow to log in. No statement failed.

| build | busy %: each worker | write thread | p99, ms |
|---|---|---|---|
| Profile-guided | 43, 39, 42 | 60, 58, 59 | 29, 21, 19 |
| Plain | 37, 36, 37 | 59, 58, 57 | 17, 16, 27 |
| Profile-guided with `-mstringop-strategy=libcall` | 36, 37, 36 | 57, 57, 57 | 28, 21, 24 |

The last build also had its own training run, on 8 cores instead of 32, so the flag's effect is not isolated. Before that, the first
build had served the whole peak on these machines for 60 s with a p99 of 311 ms, and a plain 8570267 with 758 ms and twice the steal time.

### Idle stacks

In overload, a worker spent 21% of its time in `munmap` and 5% mapping stacks, because the number of running requests swung by more than
the pool's 1,024. Now a thread unmaps at most one surplus stack in 5 ms, when a task ends. The cost is that a thread without
requests keeps the stacks of its last burst.

| 80,000/s offered on 16,000 sessions, alternating runs of 15 s on one primary | statements/s |
|---|---|
| Unmapped at once | 39,069, 42,359, 35,339 |
| Gradually | 64,268, 43,698, 43,270 |

A wrong guess was that a third worker made the peak hold; the primary had moved to a faster machine. A first comparison was discarded after one
run, with 36,639 statements/s and 18,154 errors, because its script restarted the pair on too short a schedule.

## An hour of saturation

One load machine ran 2,000 sessions without think time against fc0a065, in 12 intervals of 300 s. The tables were reloaded after every
four. The intervals served 64,087 to 92,267 statements/s, with the write thread and the workers 74 to 90% busy. There were 19.4 million
commits and no abort, refusal, error or wrong answer, and the longest stall was 275 ms. All three booking counts equalled the commits.
`check.sql` ran only at the end, and passed. The nodes' steal time averaged 0.13 to 0.21 cores, and reached 2.4 in one second.

No node was declared dead or silent, but the roles changed once, so `bench/false-takeovers` would have failed this run:

| time | epoch | logged cause |
|---|---|---|
| 8th minute | 6 | The primary handed over in 59 ms, because it "is slow: a round trip takes 25 ms" |
| 71 ms later | 7 | The spare became the standby |

The old primary's steal time had risen from 0.1 to 1.3 cores for 3 s, and its rate had fallen from 103,000 to 45,000 statements/s. So
the [rule for slow members](slow-members.md) acted as designed. No statement of that interval took over 242 ms. Another measurement,
on machines that may share these hosts, had started its load 18 s earlier.

## With worker connections

[Worker connections](worker-connections.md) took the sockets off the write thread, but they divide a gateway thread's requests among more
connections, and so send more and smaller packets. On loopback a packet costs 3 µs, and here about ten times that.

The question, which loopback cannot answer: does a pair on 8-core machines with TLS now serve the peak with a p99 of at most three times that at
3,000 statements/s, and with a stall of at most 1 s after SIGKILL? If not, which thread or link limits it? It needs three nodes and two load machines.

A plain build of 2fe7b045 ran each row once, for 16 to 24 s. The peak rate used 16,000 sessions and a think time of 500 ms, because 39,000 logins took 45 to 62 s
and missed the start time. The hosts were far busier than before, so these figures do not compare with those above. Percentiles are the worse of two load machines.

| statements/s | setting | p50, ms | p99, ms | each worker busy, % | primary idle; stolen, % |
|---|---|---|---|---|---|
| 2,986 | Default: 3 workers | 24 | 90 | 12 | 45; 35 |
| 58,338 | Default | 51 | 950 | 75 | 22; 27 |
| 59,764 | Default, with SIGKILL | 35 | 249 | 84 | 23; 19 |
| 3,032 | Polling off | 13 | 28 | 19 | 47; 24 |
| 59,616 | Polling off | 39 | 721 | 91 | 26; 14 |
| 60,206 | Polling off, 6 workers | 45 | 101 | 52 | 21; 19 |

No run had an abort, a refusal, an error or a wrong answer. `check.sql` passed, and the 606,901 new bookings equalled the commits. The longest stall of the
run with SIGKILL was 443 ms, and came before the kill.

- Three workers are the limit, at 45 µs a statement, while two cores idle. Six cost 52 µs and remove the queue.
- The guess about small packets was wrong: a gateway's connection carried 275 bytes a packet, several requests. The tunnel cuts traffic into segments of 1,348
  bytes, so bytes decide its cost. The primary sends 85,000 segments a second, most of them the two copies of the mirror stream.
