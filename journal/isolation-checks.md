# Checking isolation against outside tests

## Problem

Our own concurrency tests shared their authors' idea of what PostgreSQL does. Hermitage and
PostgreSQL's isolation specs (`REL_15_STABLE`) do not.

## Method

`isolationtester` stalls when a step belongs to a blocked session, and two-phase locking blocks where
the specs assume that nothing does. So a throwaway driver ran each permutation on PostgreSQL 15 and on
a real cluster, found blocked sessions with `pg_blocking_pids()`, and postponed their steps. It
compared rows, SQLSTATEs, waits and the final tables. A serializable run that differed was accepted
only if some serial order of its surviving sessions, replayed on PostgreSQL, gave the same results
and tables. A spec that names no isolation level ran at all three.

Of 118 specs, 62 ran. The others use PL/pgSQL, functions, triggers, partitions, inheritance, vacuum,
MERGE, grants or other index types. Planner settings, `deadlock_timeout`, storage options and system
columns were removed from the statements. None of that text is in this repository.

## Results

| Source | Runs | Identical | Different, serializable | Other |
|---|---|---|---|---|
| Hermitage, `READ COMMITTED` and `REPEATABLE READ` | 40 | 40 | | |
| Hermitage, `SERIALIZABLE` | 20 | 0 | 20 | |
| 62 isolation specs | 1,590 | 1,021 | 429 | 140 |
| 500 generated schedules of 2 or 3 sessions, `READ COMMITTED` and `REPEATABLE READ` | 1,000 | 987 | | 13 |
| The same, `SERIALIZABLE` | 500 | 178 | 322 | |

| Other spec runs | Cause |
|---|---|
| 119 | `REPEATABLE READ` writes to a table whose definition changed: 40001. A snapshot cannot use a newer definition, whose indexes lack its rows. |
| 12 | Shared row locks queue behind a writer, by design |
| 3 | `NOWAIT` or `SKIP LOCKED` on a row that is changed and locked |
| 2 | Another waiter passes the queue to resolve a soft deadlock |
| 2 | `ALTER SEQUENCE` does not wait for a transaction that called `nextval` |
| 1 | PostgreSQL evaluates `nextval` again after a wait, so it skips more values |
| 1 | Unsupported: `EXPLAIN EXECUTE` |

The 13 generated differences are reruns after a primary key change (4), foreign keys that need no
40001 (4), and longer or shorter waits with the same results (5). `docs/transactions.md` lists what
an application can notice.

## Faults fixed

The first two were fixed before the first run; the rest took "other" from 337 to 140.

| Fault | Fix |
|---|---|
| Locks outlasted `ROLLBACK TO SAVEPOINT` at every level, and waiters for an undone insert kept waiting | Savepoint numbers, below |
| Plain reads took no table lock, so `LOCK TABLE` did not stop them | `ACCESS SHARE`, except for the snapshot readers of `SERIALIZABLE`, which must never wait |
| Assigning a unique column its own value took `FOR UPDATE`, so an ORM's save blocked inserts of child rows | Upgrade only on a real change |
| `READ COMMITTED` failed with 40001 if a row's primary key changed | Run the statement again |
| `FOR KEY SHARE` failed or returned the new version after an update of other columns | Compare the keys |
| `ORDER BY id LIMIT 1 FOR UPDATE` locked the whole table at `SERIALIZABLE` | Lock in growing segments |
| `nextval` ignored an uncommitted `RESTART` | Lock the sequence while the catalog has uncommitted changes, which keeps the lock off the usual path |
| `ADD FOREIGN KEY` and `VALIDATE CONSTRAINT` blocked readers | PostgreSQL's modes |
| `DECLARE` took its table locks only at the first `FETCH` | Take them at once |

## Releasing locks at a savepoint

| Option | Verdict |
|---|---|
| Remember the length of the transaction's lock log, and truncate it | Wrong: a follower that joined by image has the same locks in another order |
| Tag each lock, and scan the log at a rollback | Quadratic for an ORM that takes a savepoint for each row |
| One group of locks for each savepoint number (chosen) | A release ends the groups' generations, as a commit does. It costs a byte in each grant record. |

A cursor locks under the number of its declaration, or a rollback would release its table lock while
it is open. Waiters for an inserted key wait for the whole transaction's lock. They are woken and read
the entry again, which was simpler than a lock for each subtransaction.

## A row that moves

PostgreSQL follows a pointer from the old version. Here a tombstone has no payload, and a chain of
moves would need their order. But a statement can already be undone and repeated with its locks, for
takeovers, so `READ COMMITTED` does that.

## Takeovers

All transcripts had identical output and equal digests with a takeover after every statement. No
session state was missing. With takeovers between random frames, four cases differed: the blocker's
commit came between the takeover and the repetition of the waiting statement, which then took a newer
snapshot. That is a legal result of a later start. Mirroring the snapshot would need an exception for
the refresh after a table lock, on which DDL relies, so it is documented instead. Two of those cases
now take their snapshot earlier, and two run only with takeovers between statements.

## sysbench

`oltp_read_write` needed no change. It reads ranges and then updates rows in them, so its default hot
spot deadlocks at `SERIALIZABLE`. Retries per committed transaction, from one 3 s run each with 8
threads and 2 tables of 50,000 rows:

| Keys | Holdfast `SERIALIZABLE` | PostgreSQL `SERIALIZABLE` | Holdfast `READ COMMITTED` |
|---|---|---|---|
| Hot spot | 0.85 | 3.56 | 0 |
| Uniform | 0 | 0.79 | 0 |

The machine was overloaded and PostgreSQL ran without fsync, so the rates of these runs mean nothing.
