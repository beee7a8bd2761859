# Contended rows

Two choices matter when many transactions want one row. Commit bdafa16e has both sides of each as switches, and 89406820 removes them.

The variants of a table ran at the same time, as separate pairs on one machine whose load average was over 100. So compare within a table: a
sync took several times as long as on an idle machine. Each cell has three runs of pgbench with 32 clients, under READ COMMITTED. No
transaction failed.

## Write lists or calls

A [list](write-lists.md) for a locked row is refused, and its statement runs again. I expected that to cost a hot row a good part of its rate.

| transactions/s | lists with backoff | always lists | always calls |
|---|---|---|---|
| Autocommit increments of one row | 541, 442, 477 | 565, 458, 512 | 503, 537, 665 |
| The same on 1,000 rows, Zipf 1.1 | 1,667, 2,569, 3,378 | 1,884, 2,492, 3,485 | 1,953, 2,160, 3,351 |
| Workers' µs a transaction, Zipf | 83, 81, 80 | 80, 85, 79 | 71, 76, 69 |

The rates differ by less than the runs do, because the refused run happens while the statement would be waiting anyway. Lists stay. The backoff
stays too, although it shows no gain here: it is for plans that are always abandoned, each of which otherwise throws and loses its executor.

## Releasing locks at the commit record

A lock is held until both logs have synced the commit, so a hot row commits once for each sync. In the other design the next transaction gets the
lock at the commit record, and its replies wait until its predecessor is published.

| transactions/s | held through the sync | released at the record |
|---|---|---|
| Autocommit increments of one row | 890, 1,046, 876 | 4,548, 4,180, 4,827 |
| BEGIN, an insert, that increment, COMMIT | 689, 942, 829 | 676, 942, 843 |

The counters were right after both. An interactive transaction gains nothing: it waits for its reply as long as it waited for the lock, and its
client cannot send COMMIT earlier.

Locks stay held. Bookings are interactive, and the experiment lacks the hard part. An eviction voids commit records, and a voided transaction can
still be refused. Its dependents would have to be rolled back and restarted from their commit step, on a new primary too, which needs mirrored
dependencies. Autocommit counters would gain five times from that work.
