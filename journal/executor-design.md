# Executor design

## Problem

One engine thread must run more than 150,000 booking statements a second, so the SQL layer may
spend 1 to 2 µs on a point statement and about 20 ns on a scanned row. No step may run much longer
than 200 µs, and no executor may outlive a request, because a cursor continues on another node.

## Choices

- **Iterators over one slot array, not compiled code or vectors.** Most statements touch 1 to 250
  rows, where set-up dominates. `LIMIT`, `FETCH` and `SKIP LOCKED` must also stop without locking a
  further row, which batches make awkward. Neither alternative was built.
- **Operators are built once for each cached plan** and reused; see [plan-cache.md](plan-cache.md).
- **Buffers hold bytes, not `Value`s.** Equal values have equal key encodings, so one hash table
  serves joins, grouping, `DISTINCT`, set operations and `IN`, and a sort compares bytes. Freeing a
  buffer frees chunks and runs no destructor per row. A statement runs on a fiber, so a sort yields
  inside its comparator and a rehash inside its loop; neither needs an incremental algorithm.
- **A scan decodes in stages**: the columns of one plain comparison, then that comparison, and the
  other columns only for rows that pass. It jumps over the key columns that the range fixes.
- **`ON CONFLICT` uses the insertion as its atomic test**, after a read. Locking the key first is
  simpler, but `DO NOTHING` would then block updates of the existing row until commit. With several
  unique indexes, a lost race erases the entries already inserted and starts again.
- **A foreign key check names the referencing row, not the referenced key.** Checks by key could be
  deduplicated, but a failed one would have to scan the referencing table to learn whether the row
  still exists. Past 1,024 queued checks, a statement checks at once and queues only failures.
- **All referential actions run before the first check.** Otherwise `UPDATE tree SET id = id + 10`
  on a self-referencing table checks a row before the cascade has reached it.

## Faults found in the design

- Rows are clustered on the primary key, so a changed key looks like a deletion, and a waiting READ
  COMMITTED update skipped the row silently. PostgreSQL follows the row. Here the update that moves
  a row leaves a tombstone in `kMovedRowTree`, and the waiter fails with 40001. The cost is two more
  writes for each changed primary key. A forwarding entry would need its own garbage collection.
- Inserts hold no lock-table entry, so `NOWAIT` got its range lock and then waited in the read.
  `ReadMode::kLockingNoWait` fixes that.

## Measurements

`sql_benchmark DIRECTORY 200`: 1.6 million `seat_legs` rows, from statement text to rows, including
transactions, trees and an in-memory commit. Nine accesses in ten go to a tenth of the services. The
machine was a 32-core AMD EPYC virtual machine at a load average of 35 to 50, and the three rounds
of one run differ by up to 2x. Both binaries ran at the same time.

| statement | first version, µs | after the changes below, µs |
|---|---|---|
| point SELECT, snapshot | 0.73, 1.09, 0.53 | 0.59, 0.60, 1.22 |
| point SELECT, locking | 2.34, 2.23, 1.26 | 1.34, 1.34, 2.56 |
| point UPDATE | 3.48, 5.91, 6.83 | 3.54, 3.98, 6.76 |
| 250 rows FOR UPDATE | 25.7, 26.6, 25.8 | 14.9, 14.6, 31.2 |
| search of 1,000 rows | 64.9, 52.3, 57.2 | 34.5, 46.3, 39.4 |
| lookup join of 4 rows | 5.14, 3.78, 4.16 | 6.41, 7.81, 3.77 |
| `load.sql`, seconds | 2.20 | 1.61 |

With 2,000 services (16 million `seat_legs` rows), one run took 21.9 s for `load.sql` and 13.7 s for
`check.sql`, and the search took 49 to 59 µs.

The guess was that decoding would dominate a scan. The profile of the first version gave it 10% of
the samples, and 37% to the scanner, the version check and `memcmp` together. In three functions the
hottest instruction was a 16-byte load of a `string_view` or a `Value` that narrower stores had just
written, which the processor cannot forward: 65% of the samples of `resolve_version` and 35% of
those of `Scanner::read_next`.

The changes were: views copied by field, integers written as 16 plus 8 bytes, an inline range check,
a fast path for entries older than every write set, the key prefix jump, an inlined filter, and the
storage layer's prefetch of cells. They were measured only together; the noise exceeded any one of
them. Only the scan rows show a difference beyond that noise.

The filtered scan costs 35 to 46 ns a row on that machine, which misses the target of 20 ns. The
hottest remaining instruction is the cache miss on a leaf's cells. Untried: filtering a whole leaf
in one call, and seeking past runs of keys that a condition on a later key column excludes.
