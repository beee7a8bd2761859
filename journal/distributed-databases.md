# Transactions across pairs

## Problem

A journey uses services of several pairs. Its transaction must be atomic and strictly serializable, and must survive a takeover of each of
them. A statement on one pair should cost at most 15% more than before. [The module](../src/distributed/README.md) has the protocol.

## Options

| question | chosen | rejected, and why |
|---|---|---|
| Where does a statement run? | The session's state moves to the pair of the key | A home pair forwards: each statement is mirrored by two pairs |
| Who sends Prepare? | A pair decides, and the gateway delivers it as a request | Pair to pair: needs its own deduplication and reply rule. The gateway decides: it has no durable state |
| Who finds a deadlock? | Pairs report their waits to one pair | Probes along the edges: more messages, and a takeover loses them |
| Isolation | Two-phase locking at every level | A snapshot on each pair: sees half a journey |
| Reports without locks | All pairs pause commits for two round trips | Timestamp bounds: no pause, but every version needs a timestamp, also in a database of one pair |
| Sequences | Pairs take the values in turn | One owner: `nextval` waits for another pair |
| DDL | Each pair repeats it with recorded ids, and compares a hash of its catalog changes | Copying catalog rows: omits validation and rewrites |

The rejected options were not built.

## Measurements

From `bench/journeys`, built without a profile, on one otherwise idle 32-core machine. Lists are alternating rounds.

| measurement | target | result |
|---|---|---|
| Median `COMMIT` of one client on 1, 2 and 4 pairs | 2 pairs: at most 3x | 0.79, 2.17 and 2.77 ms |
| Deadlock over 2 to 8 pairs | One victim in 200 ms | One victim each time; at most 46 ms |
| CPU µs a statement on 4 pairs with 2 workers, at 60,000 a second | At most 15% more | Separate databases: 170, 162, 168. Distributed: 177, 169, 174 |
| The same at saturation | | Separate: 74.9, 70.1, 69.6. Distributed: 82.6, 77.9, 78.6 |
| Thousand statements/s of 4 pairs without workers or spares on 8 cores, with 20% journeys | 2x PostgreSQL 18 | 66, 68, 67. PostgreSQL serializable, with aborts: 34, 45, 42. Read committed: 49, 50, 50. **Missed** |
| The same with only journeys | | 57, 56, 55. PostgreSQL: 32, 33, 31 and 38, 39, 36 |
| 64 pairs, 40,000 sessions, 20% journeys, every primary killed | None half sold; stall of 3 s | No error, and exactly the acknowledged bookings. But 192 nodes on one machine served only 42,000 of the 60,000 statements/s, also before the kill, so the stall is unmeasured: p99.9 was 4.5 s |

In that last run, one search took 20 s. A search takes locks only after it has met a prepared row, and then waits for every open booking of its coach. It now retries with a new snapshot first; the run was not repeated.

## Wrong guesses

- **A statement gives the same result on every pair.** `statement_timestamp()` and `pg_current_xact_id()` did not. The time now travels with the work, and
  functions that describe one pair are refused.
- **A foreign key can be checked for each batch of forwarded rows.** A row may refer to one of a later batch.
- **A table's definition survives a rewrite.** The new table lacked its shard key.
- **Any copy of a row serves a query.** Two sessions got `FOR UPDATE` on different copies. Such locks are now taken on the first pair.
- **A standby keeps its copy of a session's global id current.** It did so only when the transaction began or ended. After a takeover,
  the branch counted as a local transaction, and its deadlock lasted for ever. `JourneysSurviveTakeovers` found it.
- **A collector of waits fails for all pairs alike.** A primary that did not have the directory yet turned to the second pair for 10 s,
  alone, and so hid its cycles. It now returns after 100 ms, and waits longer only after further failures.

## Many pairs, and applications' schemas

| question | chosen | rejected, and why |
|---|---|---|
| Heartbeats to unused pairs | None beyond the first 128: the gateway disconnects | Slower ones: a second timeout on both sides, and still 3,000 sockets a thread |
| A cancel at another gateway | The key names the owner, and the first pair relays | Gateway to gateway: they have no addresses for each other |
| A restore point | Its label holds one timestamp that all pairs have agreed on | An LSN on each pair: consistent only while all pause their commits |
| A backup of all pairs | Each waits after its checkpoint, and all end at one timestamp | Choosing the time first: a checkpoint cannot be undone |
| Pairs that disagree on the collector of waits | Waits over 1 s go to the first three pairs | To all: quadratic |
| A long query string | Its first pair keeps it, and a redirect carries 16 statements | The gateway keeps it: its crash journal would copy the text at each step |
| Shard keys in a dump | A security label, which `pg_dump` can omit | A storage parameter: PostgreSQL would refuse the whole `CREATE TABLE` |
| Notifications | All go to the first pair | A listener on every pair: no common order |

In the simulator, a journey makes the same four requests with 16, 100 and 1,000 pairs, and none to another pair.
Restores of three pairs to 100 random times within a rebalance and a drain, beside transfers between keys, each had every row once and no half transfer.

## On separate machines

The question, which 32 cores cannot answer: does the saturated rate grow by 3.2x from 4 to 16 pairs of 8-core machines, and do 16 pairs serve 300,000 statements/s
on 400,000 sessions with 120,000 open bookings, also while every primary is killed? It needs 32 members, 8 machines for the spares, and 24 load machines,
because each has 20,000 descriptors a process.

`bench/fleet --database` ran each row once, with 20% journeys, 1,000 services a pair and mutual TLS. The program was a clang build without a profile, of 8eb4b67e before its rebase, and of
b98831ba likewise for the last row. Each load machine had one gateway of three threads. The 64 virtual machines shared their hosts: steal time was 0 to 67%, tunnels took
over a core of a primary, and a round trip at least 3 ms.

| run | sessions | statements/s | open bookings | p50, ms | p99, ms | longest stall, s |
|---|---|---|---|---|---|---|
| 4 pairs and 6 load machines, no think time, 15 s | 12,000 | 215,026 | 7,789 | 42 | 262 | 0.84 |
| 16 pairs and 24 load machines, the same | 48,000 | 747,392 (**3.48x**) | 30,765 | 50 | 236 | 2.5 |
| 305,000 offered, think time 2 s, 20 s | 400,008 | 295,757 | 176,851 | 29 | 190 | 13.6 |
| 320,000 offered, think time 1.5 s, the 18 s before the kill. Only 18 of the 24 load machines' results were retrieved | 300,006 of 400,008 | About 237,000 of their 240,000 | About 103,000 | | | 0.86 |

No row had an abort, a refusal, an error or a wrong answer, and every acknowledged booking of the first three was found afterwards. `check.sql` and the count of bookings passed on the
4 pairs. On the 16 they were to follow the kill, and so never completed.

- **Searches waited 13.6 s.** Commits across pairs took up to 1.5 s, which outlasted the 0.5 s of snapshot retries, so those searches presumably took locks. Retries now last 3 s.
- **The kill of all 16 primaries stopped one pair.** The other 15 took over in 85 to 285 ms, and had a standby within 518 ms. Both arbiters of the last one were primaries of other pairs, so
  it had lost three of five voters, and nothing restarted them. The 18 load machines lost 75,007 sessions and had 983 commits refused, without a wrong answer. Whether that run lost a commit is unchecked.
  `cluster start` has dedicated arbiters, which hid this. Preferring a spare host as one arbiter should avoid it; that was not built.
- **Uneven machines cause handovers.** Primaries resigned 18 times for being slow, and nodes logged 2,580 changes to a relay for another pair.
- No limiting thread was identified. The write thread polls, so it always appears busy; the busiest workers of the saturated primaries were 40 to 80% busy.
