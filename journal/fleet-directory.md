# The fleet directory

**Problem.** Peers and pairs were lists in configuration files. A new pair needed a restart of every
gateway, and a lost machine needed an operator.

## One value or one key per node

| option | for | against |
|---|---|---|
| One JSON value (chosen) | Every rule that spans nodes (one pair per node, distinct zones, all pairs or none) is a pure function and one compare-and-swap. The proxy for gateways has one key to allow. | Concurrent writers conflict, and each change makes every process read about 200 bytes a node. |
| One key per node (not built) | Registrations never conflict. | Claims need multi-key transactions and a version key, and readers still need all keys. |

Processes poll the key's revision with `keys_only`. A watch needs a streaming HTTP client and its own
liveness check; 192 nodes and 4 gateways poll only about 35 times a second in total.

A revision does not identify a value. In a fault test, an erased etcd restarted too quickly for any request to fail,
and the primary did not register within 30 s. That recurred in 5 of 12 runs, each with revision 8 both before and after the erasure.
A directory under 16 KiB is therefore transferred by every poll. A larger one is still transferred once a minute.
A digest in a second key would cover both, but every writer would have to maintain it; it was not built.

## Who replaces a node

The primary does, because it already hears every peer. Leases were rejected: they expire when etcd is
unreachable, which says nothing about the pair. The directory and the pair's record are separate keys,
so a node can be retired just as another primary admits it. Instead of a two-key transaction, which a
primary with an old directory would still bypass, a retired node that finds itself in the record puts
itself back.

A retired node never deletes its data. The first version overlooked that it also runs no replica, so a
forced promotion could not reach the last copy; `pool reinstate` closes that gap.

## A wrong guess: that etcd would keep up

208 nodes re-registered at once and then formed 64 pairs, on 20 cores with a load average of about 110
from other work. Registration took 29 s, and after 60 s only 4 pairs were in sync; etcd did not recover
while the nodes ran. Each request that timed out was repeated on a new connection while the first stayed
open for 5 s, so every waiting node cost etcd several TLS handshakes a second.

Once three equal requests are unanswered at one endpoint, the next follows after 750 ms. Agents keep one
update going instead of starting over, and conflicts back off up to 10 s. These were not measured
separately. The same run then took 18 s to register and 5 s to create the pairs (load average about
70). Registration stays slow, because its writes conflict.

The first limit applied from the second request on. A takeover behind an etcd that was 300 ms slow then
stalled for 3.6 s in `test_etcd_faults.py`: an answer goes to the task that sent the request, so a task
whose request was suppressed by another's got none. Raising the limit to three only made that rarer: with
eight tasks and a paused etcd, five waited for their whole timeout. A suppressed task now shares the
next answer.

## Idle CPU

64 pairs, 4 gateways of one thread, 40,000 idle sessions; scheduler time over 10 s, one run each, on the
same loaded machine. Percentages are of one core.

| version | gateway | node (primary, follower) | etcd | total |
|---|---|---|---|---|
| Independent timers | 7.6%, 1,540 wake-ups/s | 1.03%, 0.91% | 7.3% | 222% |
| One phase per pair; followers send every 300 ms (chosen) | 6.5%, 1,170 wake-ups/s | 1.09%, 0.91% | 7.0% | 221% |
| The same, and the primary too | 5.6%, 1,010 wake-ups/s | 1.05%, 0.91% | 7.3% | 216% |

The last version failed `PairClientTest.ReplacesASilentConnection`: a cut of 200 ms could fall between
two heartbeats, and the client then waited for the node's timeout.

Idle sessions cost nothing measurable: a node used the same with none. A wake-up costs about 50 µs on
this machine, and a node has 190 to 230 a second: its tick, the watchdog's, and its peers' heartbeats.
Halving the stream heartbeats should save about a fifth, but shortens the margin against false
takeovers from 225 to 200 ms, so it was not tried. The total is thus unchanged.

## One key for each entry

With 1,000 pairs, the one value could not even be swapped: the request held it twice, and etcd refused it as too large. Every reader also fetched all of it after each change.

| question | chosen | rejected, and why |
|---|---|---|
| What orders the changes? | One small head that every transaction swaps | A comparison for each key: placement reads all nodes, and a transaction has at most 128 operations |
| A larger change, or the released value | The head carries the remainder, and any writer completes it | A migration lock: its holder may die |
| Is a copy current? | A digest of the entries in the head | Revisions: an emptied etcd reuses them, which delayed a registration for up to a minute |
| The watch | Only wakes the gateway, which then reads the changed keys | Applying its events: a second path that must survive compaction and restores |

At first only the watch, with a timeout of 2 s, woke a gateway. In one loaded test, both gateways then learned of a pair 1.7 s late, for an unknown reason. So they poll the head too.
