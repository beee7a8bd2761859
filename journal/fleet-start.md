# Starting 64 pairs on three cores

## Problem

`cluster start --pairs 64`, pinned to three cores of a busy 32-core machine, did not finish. etcd logged thousands of rejected connections, so the first guess was its TLS handshakes.

## Measurements

Each run had a limit of 60 s, a buffer pool of 8 MB, and a load average of 50 to 200. Only 0.2.0 was an optimized build. Each row is one run, except the last.

| Version | Pairs with a standby | Rejected connections |
|---|---|---|
| 0.2.0 | 4 reported being in sync | 1,479 |
| Voters, and a timeout for etcd that doubles | 33 | 504 |
| Also: settled nodes read etcd every 5 s, and only a primary publishes at once | 33 | 232 |
| Also: `cluster start` sends each first record to the nodes itself (discarded) | 24 | 416 |
| Instead: `failure_timeout` of 1.5 s | 64, after 17, 26 and 29 s | 26, 39 and 125 |

The guess was wrong. Without pinning, 64 idle pairs used over 5 cores, and over 4 with 0.2.0. An idle node's write thread woke 180 times a second and used 17 ms of CPU time,
half of it in the kernel, with no hot spot. About 33 pairs thus saturate three cores, and etcd, as one of 200 processes, got 0.14 of them. Bypassing etcd only
moved the starvation to the arbiters, which got 0.04 cores. Starting in batches would not help either, because the started pairs keep their share.

## Decision

The heartbeats' intervals are fractions of `failure_timeout`, so a local cluster that is created with over 16 nodes for each core gets a longer one. Its takeovers after a pause or a
cut are slower by the same amount. A fleet has a few nodes on each machine, and is not affected.

Later, at a load average of 42, an idle node used 17 ms a second on its main threads, 12 ms for datagrams and 7 ms on seven watchdog threads. Those are now one.
At 13d79481, all 64 pairs were in sync after 34 s on three cores, in one run at a load average of up to 24.

## Start, loss of a zone, and recovery

One run each of idle pairs with one open transaction, on a 32-core machine. The zone was a third of the nodes, an arbiter and etcd, stopped with SIGSTOP. Every transaction committed.

| Pairs | Cores | Load average | `failure_timeout` | Start, s | Longest COMMIT after the loss, ms | Recovery from SIGKILL of every node, s |
|---|---|---|---|---|---|---|
| 32 | 32 | 71 | 250 ms | 7 | 118 | 4 |
| 64 | 32 | 95 | 250 ms | 15 | 483 | 9 |
| 64 | 3 | 122 | 2 s | 29 | 2,168 | 12 |
