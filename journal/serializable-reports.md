# Reports under SERIALIZABLE

## Problem

SERIALIZABLE is the default, and locks what it reads. A report after a plain `BEGIN` therefore locked whole tables, met bookings that waited for
it, and was the victim of each deadlock: 0 of 251 attempts finished, and the bookings ran at half their rate.

| option | verdict |
|---|---|
| Abort the booking instead | The report would finish, and stop all bookings until then. |
| Serializable snapshot isolation | It would replace waits by aborts for the bookings too, and its conflict graph would have to be mirrored. |
| A snapshot for every read before the first write | A booking reads before it writes, and would fail where it now waits. |
| Validate the reads at the commit, as for [hidden rows](hidden-rows.md) | A report on a table that is being written would always fail. |
| **A snapshot from the first large read of a transaction without writes** | Chosen. Its earlier reads are locked, so they hold in that snapshot too. |

A transaction that goes on to write locks the ranges that it has read, and checks that no entry is newer than the snapshot. It checks once
before locking too, so that a report which will fail blocks nobody. That trades a wait for a possible 40001, which a retry could meet forever, so the
session's next transaction takes locks from the start.

## What counts as large

The plan's estimated cost alone was wrong: without statistics it passed 10,000 for joins of tables with a dozen rows, and a generated schedule got
40001 under SERIALIZABLE. The plan's trees must now hold that many entries as well. A cached plan has no estimate for its parameters, so each
range is also estimated from the tree before it is locked.

A query that waits for a lock runs on the write thread, and cannot take the snapshot there. If only its later ranges show that it is large, it
keeps locking.
