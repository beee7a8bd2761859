# The roofline of a booking statement

One cycle is 15 statements: 250 fetched rows, a search over 1,000 keys, four lookups of about four
bookings each, three writes and one commit. The hardware limits are those of the virtual machine used
throughout: a dependent DRAM load takes about 300 ns, a `send` 6 to 9 µs, a `recv` 2 µs, and a WAL sync
165 µs or more. It has no performance counters, and its host appears to map memory in 4 KiB pages
([heap-reserve.md](heap-reserve.md)), so huge pages do not prevent TLB misses.

## Latency

| part | count | floor, µs |
|---|---|---|
| Hops: driver, gateway, primary, standby, primary, gateway, driver | 6 | 70 with polling, 250 without |
| Execution | 1 | 6, from the next table |
| WAL sync, for a COMMIT | 1, on both nodes in parallel, after the one in progress | 165 to 330 |

With one session and polling everywhere, the measured median is 82 µs ([busy-polling.md](busy-polling.md)).
At a high rate, latency is queueing for the engine thread, so that thread's cost decides the p99.

## The engine thread, per statement

The floors are estimates for this design. The instructions are from callgrind on `engine_benchmark`
(20 services, 300 sessions, no profile-guided optimization); the time shares are from one `perf` profile
of an overloaded primary with 40,000 sessions, before cursor rows were regenerated.

| part | floor | instructions now | share of time now |
|---|---|---|---|
| Scanning, decoding and formatting rows | 4,000 instructions | 21,000 | 13% |
| Tree descents and leaves | 2,000 instructions, 3.5 dependent misses | 7,300 | 17% |
| Session, protocol steps, scheduling, plan and executor set-up, mirroring | 5,000 instructions, 3 dependent misses | 29,000 | 46%, with copies and allocation |
| Locks and versions | 1,000 instructions, 1.5 dependent misses | 4,500 | 12% |
| System calls | 0.5 `recv` and `epoll_wait`, shared by a round | not counted | 13% |
| Total | 12,000 instructions (2 µs), 8 misses (2.4 µs), kernel 1.5 µs: **6 µs** | 62,000 | |

Measured, the thread needs about 13 µs with 256 sessions. With 40,000 it needed 20 to 27 µs, depending on
what else ran on the host. [../docs/performance.md](../docs/performance.md) has the current rates.

## What the targets need

| target | engine time a statement | against the floor |
|---|---|---|
| 60,000 statements/s at all | under 16.6 µs | 2.8 times the floor |
| The same with a p99 of 1 ms | about 10 µs: 60% utilization | 1.7 times |
| 5 times PostgreSQL on the booking mix, 200,000/s | 5 µs | below the floor |
| 2 times PostgreSQL on select-only, 240,000/s | 4.2 µs | the gateways also need 11 µs each, or 2.7 of the 8 cores |

So the peak's targets are within reach of one thread, and 5 times PostgreSQL is not.

## Where the headroom is

1. **Instructions in the request path.** A prepared statement takes eight steps, each of which looks its
   portal up by name in ordered maps and ends with the lock, advisory lock and write-set checks.
   Describe and Execute each bind the plan. Encoding appends single bytes to a `std::string`: 3,200
   instructions. No function exceeds 2%, so this needs a fused path for Bind, Describe, Execute and Sync
   rather than local tuning.
2. **Rows.** A returned row of four columns takes about 800 instructions, because it is decoded into
   values, copied into an output row, and then formatted.
3. **A second thread.** Sole queries and resumed fetches are over half of the time and change nothing
   shared. Running them in parallel between write phases would pass the floor above, but every cache on
   their path (plans, executors, buffer pool references, residency hints) assumes one thread.

[Commands](commands.md) and [session workers](session-workers.md) later took the first and the third. The limit is then the write
thread, at about 9 µs a statement with 40,000 sessions; 200,000 statements/s need 5.
