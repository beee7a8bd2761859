# Measuring 64 pairs on separate machines

The figures come from one rented set of 158 machines with 410 cores, held for 34 minutes,
after a rehearsal on one machine and a trial with two pairs on nine. Each of the three stages found a different fault. The
program was that of the commit "Give the loaded bookings explicit ids" before it was rebased, so it lacks later speed work.

## Method and results

The runs use [`bench/fleet`](../bench/README.md#benchfleet), mutual TLS, default timeouts and a release build without
profile guidance. Each pair has 2.1 GB of data, all cached. Pair N gets a share of 1 / √N, from 6.8% down to 0.86%.

The virtual machines (AMD EPYC, 4 GiB a core) are 128 members with 2 cores in two zones, 16 with 4 cores and four spares in a
third, 3 etcd members with 2 cores and an election timeout of 500 ms, and 10 with 8 cores, a gateway and 4,000 sessions.

**The machines dominate these latencies.** A statement takes two round trips, and a ping took 2 to 3 ms, with a p99 of 4 to
25 ms. At saturation, the virtual network and other overhead used half a core of each busy primary's two, and the host
withheld 7 to 15% of their time. Machines differed in speed by up to a factor of 2. Zones had no added delay.

### Rate and latency

The target is a fleet p99 within 20% of that of one pair with its own share alone. That pair is the busiest one, and its run
follows each run of the fleet. At the peak, 40,000
sessions had on average 16,700 open transactions and 3.05 million locked rows. Higher rates shorten the think time.

| offered | achieved | fleet p50, ms | fleet p99, ms | busiest pair's p99 in the fleet | the same alone | target |
|---|---|---|---|---|---|---|
| 60,000 | 60,038 | 6.9 | 30.7 | 39.4 | 27.1 | Met: +13% |
| 60,000 | 60,129 | 6.4 | 31.1 | 30.9 | 17.3 | **Missed**: +80% |
| 60,000 | 60,165 | 5.9 | 28.9 | 27.9 | 20.5 | **Missed**: +41% |
| 150,000 | 149,921 | 16.2 | 67.1 | 94.7 | 85.0 | Met: -21% |
| 300,000 | 298,058 | 30.1 | 778 | 2,081 | 4,620 | The busiest pairs are saturated |
| 450,000 | 423,536 | 39.4 | 4,620 | 6,914 | 7,537 | Saturated |
| 600,000 | 509,863 | 50.7 | 7,242 | 9,110 | 10,289 | Saturated |

Runs at the peak measured 20 s, and the others 12 s, once each.
From 300,000 on, some transactions never started, so those percentiles are too low.

### Faults at the peak

Each value is one run of 14 or 15 s. Without a
fault, it was 101 to 120 ms over the fleet. The target is 1 s, or 3 s where etcd must elect. A single fault hits the busiest pair.

| fault | commits or transactions lost | commits refused | longest stall, s | longest stall of any other pair, s |
|---|---|---|---|---|
| One primary is killed | 0 | 0 | 0.09, 0.13 | 0.07, 0.06 |
| All 64 primaries are killed at once | 0 | 0, 0, **353** | 0.38, 0.32, **5.07** | All are affected |
| A zone is cut off for 4 s. It held the etcd leader both times. | 0 | 0 | 1.51, 2.17 | All are affected |
| The etcd leader and a primary are paused for 4 s | 0 | 0 | 1.31, 0.87, 0.64 | 0.09, 0.08, 0.09 |
| A primary's machine loses power | 0 | 0 | 0.39, 0.43 | 0.08, 0.08 |
| A zone loses power: 64 members and an etcd follower | 0 | 0 | 0.70 | All are affected |

The 353 refusals and the 5.07 s belong to one pair that had already lost a machine; the others stalled for at most 0.36 s.
`check.sql` passed on all pairs, which held exactly the 3,266,447 acknowledged bookings. The 45 recorded histories, with 121,172
transactions, show no violation.

## The load generator

| option | verdict |
|---|---|
| One `holdfast bench` process for each pair on each load machine | Not built. It needs no new code, but 64 processes would each wake for single events on 8 cores. |
| Every worker drives a slice of every pair | Not built. With four workers, the smallest pair would have 9 sessions in each, of which 4 are in a booking on average. By Erlang's formula 1 to 2% of the arrivals would find none free and wait for a think time, which would set the p99. |
| Whole pairs are assigned to workers, and split only above one worker's share | Chosen. The smallest group has 34 sessions. The p99 of the send delay was 1.1 to 1.4 ms at the peak. |

Percentiles cannot be averaged, so each machine writes histograms. It also writes its acknowledged bookings, and looks them up
itself, so no machine needs another's files. The lookup compares the customer too, because a lost booking's id could be used
again. The count at the end covers the opposite fault, a booking that nobody had acknowledged.

The skew is 1 / √N. With 1 / N the first pair would get 21%, and the rate sweep would measure only that pair.

## What the measurement found

**Every node was "unreachable" with TLS.** `holdfast status` and `pair create` started all 192 status requests at once, each
with 0.5 s. A handshake costs the client's one thread about 4 ms, and the handshakes advance in turn, so none finished in time:
0 of 192 answered, and `pair create` saw an empty pool. Earlier tests of large fleets had no TLS. Now a request starts when the
16th before it has finished, or after 10 ms. All 192 answer in 0.66 s. A plain window would have let 16 silent nodes block the rest.

**14,137 wrong answers in the trial.** All lookups of one pair returned booking ids that were 470 too high. The first suspect was
the fault that the run had injected, but a run without a fault had them too. `pair create` had returned while the node on the
spare host was still the primary. It resigned a second later, during `load.sql`, and the restarted INSERT skipped the sequence
values of its first attempt. That is documented, and PostgreSQL allows gaps too; `load.sql` was wrong to rely on consecutive
values. It now gives the ids explicitly.

**A takeover wrote to the etcd member that was cut off.** A read timed out at a healthy member during the election, and was
repeated at the next one, in the lost zone. The first member's late answer then satisfied the read, but the client stayed with
the second, so the following write lost another 250 ms. The client now returns to the member that answered. The fix reached
nodes as they restarted in the later fault runs, so its gain was not measured by itself: the three pauses of the leader took
1.31 s before it, and 0.87 and 0.64 s after, but election times vary as much.

**The zone cuts are slow because of etcd.** Both zones happened to hold the leader. In the 2.17 s run the two remaining members
became candidates 16 ms apart and split the vote, and the second election came 0.7 s later. A cut without an election was not
measured. The power loss of a zone without the leader took 0.70 s.

**An unplanned double failure.** One machine vanished between two runs, and its standby took over after 252 ms. The next run
killed all primaries, which left that pair one node, and 353 commits were refused in 12 s. The fleet had no pool, but a pool
would not have helped: `replacement_delay` is 5 minutes.

## Seen and left

- 192 nodes that start together take about 20 s to register. All of them compare-and-swap one etcd key.
- In the trial, the first `pair create` found 5 of 6 running nodes, and the second all. The cause is unknown; one lost packet
  would exceed the 0.5 s.
- The tail at the peak was not attributed to layers. Ping has a p99 of 20 ms to a busy primary's machine and 5 ms to the same
  machine when idle, so much of it arises outside Holdfast. Whether the p99 target holds on dedicated hardware is open.

## Wrong guesses

- 3,600 services were expected to fill 2 GB, from the size of a cluster that had run for a while. They fill 1.0 GB.
- The busiest pair was expected to carry its 41,000 statements/s at the top rate, as on the development machine. With two shared
  cores and a user-space network it carries half of that, so the skewed fleet starts to saturate near 300,000.
- Two fault runs were void, because distributing files took longer than the 20 s before the start time. `--start-time` refuses
  to start late, which kept them from looking valid. In one history, of the first pause of the leader, recording began 1 s after
  the fault.

## The same fleet on one machine

The same 64 pairs, as 192 nodes on 20 cores that other jobs kept at a load average of 90 to 100, ran 6,000 statements/s on
4,000 sessions, with 40 services each. No run lost or refused anything. The longest stall was 0.32 s without a fault, 0.21 s
with one primary killed, 0.43 s with all killed, and 0.66 s with the etcd leader and a primary paused.

## Notes on the rate runs

- In each run at the peak, one of the ten load machines had a p99 of 42 to 45 ms, and the others 17 to 31 ms.
- The busiest pair saturates at 16,000 to 21,000 statements/s on its two cores, with or without the rest of the fleet.
- At 600,000, even small pairs have a p99 of seconds: at 50 ms a statement, 40,000 sessions are too few, and arrivals wait
  for one. So 510,000 is a limit of the whole setup, not of the pairs alone.
