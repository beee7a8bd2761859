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

From `bench/journeys`, built with `-O2`, on a 32-core machine with a load average of 80 to 100 from other work.

| measurement | target | result |
|---|---|---|
| Median `COMMIT` of one client on 1, 2 and 4 pairs | 2 pairs: at most 3x | 3.14, 7.31 and 7.00 ms; 2.50, 6.58 and 6.57 ms |
| Deadlock over 2 to 8 pairs, with reports every 20 ms (now 10) | One victim in 200 ms | One victim each time; medians of 57 to 85 ms, at most 96 ms |
| CPU µs for each of 20,000 statements a second on 4 pairs, in three alternating rounds without polling | At most 15% more | Separate databases: 171, 161, 188. Distributed: 174, 189, 200. With 20% journeys: 184, 201, 198 |

The rounds differ by 1%, 18% and 6%, so the last target is neither met nor missed with confidence. Nothing has run on separate machines.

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
