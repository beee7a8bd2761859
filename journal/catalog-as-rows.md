# The catalog is entries of an ordinary tree

## Problem

DDL must be transactional, must follow savepoints, and must survive a takeover in the middle of its transaction.
A cached plan must be checked against the catalog in far less than a microsecond.

## Options

Only the last was built. The others were rejected by argument, not by measurement.

| Option | Objection |
|---|---|
| In-memory catalog with its own log records | Needs its own undo, visibility, checkpoint and snapshot transfer: a second copy of the transaction layer. |
| PostgreSQL's normalized tables (`pg_class`, `pg_attribute`, …) as the stored form | Opening one table reads dozens of rows, and the stored format would be tied to PostgreSQL 15's columns. |
| One encoded entry for each table, in `kCatalogTree` | Any change to a table invalidates all of its plans. |

With the last, DDL has no code for mirroring, rollback or recovery. `pg_catalog` is generated from the entries on each
scan, and the executor joins it like any other relation.

## Consequences

- **No invalidation messages.** A plan keeps the keys and values that it read, absent ones included, and is valid
  exactly while they read the same. While no transaction or snapshot can see a different catalog, one integer
  comparison replaces the reads.
- **The catalog is read in the statement's snapshot.** An index built later has no old versions, so an old snapshot
  must not use it. Rewrites and TRUNCATE switch to new trees, and the old ones stay until no snapshot needs them. So,
  unlike in PostgreSQL, an old snapshot still sees the rows of a truncated table.
- **Writers need the latest definition,** or they would miss an index. They compare after taking the table lock.
- **DDL in an old snapshot.** CREATE INDEX under REPEATABLE READ indexes the latest rows, and the transaction's next query
  would read the table in its snapshot but the index as built. The build therefore compares the two sets of rows and fails
  with 40001 if they differ. That costs two more scans, at that isolation level only.
- **Two locks.** Table locks keep PostgreSQL's modes, some of which do not conflict with themselves (CREATE INDEX takes
  SHARE). An edit also locks the table's catalog entry, so that two edits cannot overwrite each other.
- **Sequences** are counters, which ignore transactions. RESTART allocates new counters, so that it can roll back. A second
  counter holds the value of `setval(…, false)`. The first draft stored `value - increment` instead, which overflows at the
  end of the range and is wrong after a change of the increment.

## COPY in pieces

Each piece of COPY input is a request of its own, and only a small state string connects them. The first version finished the
foreign key checks with each piece, which would refuse a row that references a later row of the same table. Those checks are now
stored like deferred ones, and run after the last piece.

## Index builds

Entries are inserted through the ordinary write path, in sorted batches of half the statement's memory limit, so a build is
mirrored, cancelled and redone after a takeover like any statement. Rows that arrive in key order skip the sort.

CREATE INDEX on 2 million scattered integers, three alternating runs, with a standby, on a 32-core machine at a load
average near 45:

| Version | Seconds |
|---|---|
| Sorted batches | 3.23, 3.25, 2.32 |
| With a prefetch 8 rows ahead while a batch is inserted | 2.50, 2.42, 2.05 |
| PostgreSQL 15, default settings, no standby | 1.13, 1.13, 1.13 |

The sort was expected to dominate, but took 12% of the engine thread. 36% went to the loop that reads each sorted row
back, in random memory order, which the prefetch addresses. The build is still about twice as slow as PostgreSQL's. Not
tried: filling pages bottom-up, with one stream record for many entries.
