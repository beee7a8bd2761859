# Restarting a statement

## One attempt

**Problem.** A new primary runs an unfinished statement again. Seven mechanisms, each added for one bug, kept it from repeating or losing an effect:
reserved write sets, inherited snapshots, a log of calls, `setval` counts, released advisory locks, sent signals and timeout offsets. Two travelled as lock
records and two as session state, so each `setval` and signal made a round trip to its worker. The log was dropped at 256 KiB, and a statement with 30,000
`nextval` calls and an advisory unlock then failed with 40001 after a takeover.

**Design.** `StatementAttempt` belongs to the step. Every call that no rollback undoes goes through `run_effect()` into one `EffectLog`, and
`handle_divergence()` is the only function that decides about a restart that makes other calls. Its functions take the calling statement's
`DataAccess`, so the statements of a trigger or a function can share the attempt of their step.

| where the log is mirrored | result |
|---|---|
| In the session's state | That belongs to a worker, and the record must share a frame with an effect of the write thread. |
| With the session's locks | The former place. It made the lock table know about statements. |
| **In a table of its own** | Chosen. It has entries only for running statements. |

| encoding | result |
|---|---|
| One entry for each call | About 8 bytes a call. A log that is never dropped would then charge a bulk insert for its serial column. |
| Runs of one call with a constant difference | Does not help a table with two serial columns. |
| Runs with a period, choosing the shortest that predicts the next call | Tried first. For three calls to each of two sequences, it kept choosing the period 1: 100,027 bytes for 60,000 calls. |
| **Choosing the period with which the calls have repeated longest** | Chosen. Under 200 bytes for each of seven loops of 10,000 rows. |

Two details follow from never dropping the log. It is mirrored from 32 KiB on even without an irrevocable call, because that call's record must fit
one frame. And its image has several records, which also reach a standby that has the whole log, so a record overwrites and does not truncate.

A restart that diverges rewrites the rest of the log. The `setval` calls and signals in that rest stay as *abandoned* entries, or a second takeover
would forget them.

## Three interfaces to the store

**Problem.** `DataAccess` had about 50 public functions for two threads, and only comments and run-time checks said which thread could call them.

| option | result |
|---|---|
| Mark every function of the executor and of DDL that writes | Virtual operators run on either thread, so the marks would end at assertions anyway. |
| **Mark `get_manager()` and `RowWriter`, and assert in `get_writer()`** | Chosen. Clang then proves that each use of the write thread's state follows an assertion or `run_on_write_thread()`. |
| A second role for workers | Not needed: a worker's functions take the `WorkerLink`, which is null on the write thread. |

Reads wait for writers, and lock requests resolve versions, so the reader and the lock client would depend on each other. `VersionResolver` holds what both need.
