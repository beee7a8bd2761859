# Write lists

## Problem

Every writing or locking plan ran on the write thread, in a task whose stack, executor and context came from a worker's CPU cache. Those
calls were 47% of that thread under the booking mix. An earlier attempt to run the plans on workers (1fc0d93) gained nothing, because each
lock and each write was a round trip.

## Design

A worker runs the plan as if it were alone, and the write thread validates and applies the result in one step. Otherwise the plan runs again
as a call. [The library's README](../src/txn/README.md#write-lists) has the rules.

| question | options | choice |
|---|---|---|
| A statement that outgrows a list | Apply lists early and continue, or start again as a call | Start again. With one list for each statement nothing is ever half applied, and at most 0.4 ms of a worker is lost. |
| Which plans may record | A list of safe functions, or all until they need something else | All. Each way to the write thread throws while a list is recorded, so a new feature falls back without knowing of lists. |
| Validating a read | Store the version that was read; compare leaf versions; or ask whether the entry has changed since the worker's view | The last. It stores nothing, covers absent keys and ranges through their tombstones, and does not fail on a busy leaf. |
| Checking writes | All of them first, or each as it is made | Each as it is made, with a rollback on failure. A split can evict a leaf that was checked, so the rollback was needed anyway. Locks cannot be taken back, and are granted last. |
| An error on the worker | Run again as a call, or validate the list up to the error | Validate. NOWAIT on a hot train mostly fails, and would throw on the write thread. |

Reading the design against PostgreSQL's behaviour found three cases that validating locks and rows misses. Each has a test and a mutation.

- A READ COMMITTED statement takes its snapshot after its table locks. A holder of `LOCK TABLE` that commits while the list travels leaves
  nothing to conflict with, so the view counts the releases of strong table locks.
- `UPDATE t SET version = nextval(...)` relies on drawing under the row's lock. A value from a refused run would be lower than that of the
  transaction which the second run waits for.
- `SELECT currval(s), nextval(s)` saw the first run's `nextval` in the second run.

## Measurements

CPU time in µs a statement, with the booking mix, 512 sessions, four workers, no spare and no polling. Other work kept the machine's load
average between 20 and 90, so both builds ran at the same time at a fixed 60,000 statements/s. Three runs each:

| | write thread | workers | all servers |
|---|---|---|---|
| Calls (b79c1856) | 17.8, 18.0, 17.8 | 23.2, 23.9, 24.0 | 81.8, 83.7, 83.6 |
| Lists | 17.7, 17.7, 17.6 | 25.8, 26.2, 26.8 | 84.8, 86.2, 87.0 |

So by themselves lists gain nothing at that rate, and cost 3% in total: the write thread then still had the client sockets, and its time went to
wake-ups and sends. I had expected a fifth less.

Once workers had the clients' connections, the same comparison at saturation (bdafa16e, in which commits and single locks are lists in both
variants):

| | thousand statements/s | write thread | workers | both nodes |
|---|---|---|---|---|
| Plans as calls | 88, 48, 27 | 7.1, 7.3, 9.0 | 26.9, 26.3, 29.6 | 41.1, 43.1, 50.7 |
| Plans as lists | 85, 49, 25 | 5.9, 6.1, 7.9 | 28.6, 28.3, 33.8 | 41.8, 43.9, 54.7 |

Lists take 13 to 17% off the write thread, and add 2 to 8% in total. They pay where that thread is the limit, and not on few cores. One list in 190
was refused, and nothing else needed a call.

## Fewer records

With 2,048 sessions, applying lists was 26% of the write thread. All lock records together were 10% of it, and 11% of the standby's.

| change | result |
|---|---|
| A write under a lock of the transaction searches for no conflict | Part of the lists |
| A transaction's lock is created by its first waiter; a weak table lock searches nothing while no strong one exists | Kept. It removes one record of a booking, which was not timed by itself. |
| Weak table locks in the mirrored session | Not built. They are a part of that 10%, and a strong request would have to collect them from every worker, also after a takeover. |
| Two WAL syncs in progress | Not built. Each write starts in the last block of the previous one, so the log would need padding, and recovery a rule for a gap. On the busy disk, a test with one and two writers gave medians from 0.2 to 3.6 ms, and so no answer. |
