# Where the time goes on 64 pairs

The booking workload ran at full size: 64 pairs of 2 GB each, 40,000 sessions, 16,700 open transactions, 3.04 million locked rows and 60,000 statements/s, with mutual TLS.
The program was a plain build of 9d83aa21, driven by [`bench/fleet`](../bench/README.md#benchfleet). Pair N had a share of 1 / √N.

The 157 virtual machines were those of [the first measurement](fleet-measurement.md): 128 members with 2 cores, 16 spare hosts with 4, 3 etcd members, and 10 load machines with 8 cores and a gateway.
Their hosts are shared, a fixed loop ran up to three times as fast on one as on another, and a user-space tunnel carries their traffic. So the figures describe this hardware.

## The table

"Half, 90%, last" is over the 64 pairs, or the 10 load machines for logins. The tail is the time from 90% to the last.

| phase | took | limit | half, 90%, last | why the last were last |
|---|---|---|---|---|
| Loading 2 GB a pair, once | 146 s | 56 s | 105, 134, 146 s | Of the last five, two had slow processors, two lost 15 and 28% of their time to the host, and one is unexplained. |
| 40,000 logins, slowest of three runs | 1.1 s | Not counted | 1.0, 1.1, 1.1 s | There is no tail. |
| A typical statement at the peak, three runs | 4.8, 4.8, 4.9 ms | 3.9, 3.8, 3.8 ms | 4.4, 8.9, 15.0 ms in the worst run | As in the next row |
| The slowest 1% at the peak | 38, 46, 45 ms | 29, 31, 30 ms | 24, 52, 103 ms; 43, 51, 62 ms; 39, 55, 137 ms | Slower machines: in each of the five last pairs of each run, the host withheld 25 to 56% of a member's time. The busiest pair was not among them. |
| The longest statement while all 64 primaries are killed, two runs | 357, 259 ms | About 12 ms | 83, 148, 357 ms; 176, 235, 259 ms | Mostly the machines: the 3 s before the kill had 61, 86, 157 ms and 255, 308, 347 ms. The last three successors of the first run lost 42 to 47% of their time. |
| The change of roles alone, 128 takeovers | 120 ms | About 4 ms | 18, 65, 120 ms | Not attributed |
| The killed nodes return and are ready | 23, 16 s | Not counted | 8.1, 12.4, 23.0 s; 8.1, 10.9, 15.7 s | The last had the slowest processor and lost 22% of its time, or lost 41%. |

How the limits were counted:

- **A statement** needs a round trip from the gateway to the primary, and one from there to the standby. The limit is the same percentile of the sum of two ICMP echoes, which each primary
  sent to a load machine and to its standby ten times a second during the run. A sync took 0.14 ms, and is left out.
- **Loading** took 112 core-seconds on the mean primary's machine, which has two cores. That is the limit for the present work, not for the least possible work.
- **A takeover** is an estimate from the median round trip of 1.9 ms: two for the vote, two to admit the spare, and two for the repeated statement.

## What the machines did

These are percentages of a machine's cores, as means over the machines, from `/proc/stat`, each thread's `stat`, and `/proc/diskstats` at both ends of the run. For loading they cover the first 100 s.
"Computing" is the programs' user time. "Sending" is their system time, which includes that for files, and the tunnel's. The rest of each row is interrupts and other processes.

| run | machines | computing | sending | waiting for the disk | withheld by the host | idle | write thread: running, waiting for a core (% of one) |
|---|---|---|---|---|---|---|---|
| Loading | Primaries | 36 | 18 | 1 | 6 | 31 | 81, 11 |
| | Standbys | 14 | 15 | 1 | 11 | 49 | 34, 10 |
| Peak, first run | Primaries | 8 | 15 | 1 | 8 | 57 | 21, 9 |
| | The busiest primary | 13 | 27 | | 2 | 34 | 39, 30 |
| | Standbys | 4 | 11 | 1 | 9 | 68 | 10, 5 |
| | Load machines | 7 | 25 | 0 | 8 | 51 | |
| Saturated | Primaries | 23 | 24 | 1 | 10 | 26 | 59, 25 |
| | Load machines | 16 | 50 | 0 | 12 | 13 | |

At the peak, the machines wait for the network: the two round trips are 79% of the typical statement. No page missed the cache. The load machines' system time includes their polling.

## Beyond the peak

Each row is one run of 15 or 20 s.

| load | statements/s | p50, ms | p99, ms | longest, ms | what limits it |
|---|---|---|---|---|---|
| 150,000 offered | 150,422 | 7.7 | 76 | 256 | The round trips take 5.4 and 31 ms. The busiest pair has a p99 of 155 ms. |
| 300,000 offered | 297,877 | 20 | 2,376 | 8,004 | The busiest pair serves 17,100 of its 20,400. 24,940 transactions never started, so the percentiles are too low. |
| No think time | 942,271 | 34 | 202 | 997 | The load machines are 13% idle, and a round trip to them takes 19 ms. |
| One database on the 64 pairs, at the peak, with 20% journeys and 1,000 services a pair | 59,921 | 6.0 | 80 | 1,581 | One load machine lost 36% of its time, and had a p99 of 183 ms; the others 42 to 58 ms. The longest statement is unexplained. |
| The same, while all 64 primaries are killed | 59,917 | 5.5 | 67 | 717 | The longest statement in the 3 s around the kill took 438 ms. |

No run had an abort, a refusal, an error, a wrong answer or a lost commit. `check.sql` passed, and the 2,514,490 new bookings of the separate pairs and the 257,167 of the one database equalled the acknowledged ones.

## What stands in the way

- **At the peak, the network.** A statement is within 1.3 times the limit, and the slowest 1% within 1.5 times. Only a reply that does not wait for the standby would save a round trip, and [that breaks the promise](reply-release.md).
- **Above it, the busiest pair's write thread,** which on two cores also runs the sessions. At 300,000 offered it ran for 67% of the time and waited for a core for 29%, beside the tunnel.
- **In loading, one thread.** The write thread runs or waits for a core 92% of the time while a third of the machine idles. That is 2.6 times the limit for the last pair.
- **A journey's COMMIT** takes 24 ms at the median, against 6 ms on one pair, as one load machine saw them. It was not broken down.
- **A takeover's own cost** is hidden by the machines' stalls, and needs quieter hardware to measure. The change of roles has a tail of seven times its median.
- **Slow hosts move roles.** The logs of the separate pairs have at least 20 handovers for slowness in 13 minutes. None failed a statement.
