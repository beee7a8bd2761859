# Routines, triggers and notifications through a takeover

## Problem

Most application schemas and job queues need PL/pgSQL, triggers or `NOTIFY`. Each has state that PostgreSQL keeps in a backend's memory, which a
takeover loses.

## Decisions

**A routine is part of its statement.** A takeover already undoes and restarts the running statement, and `session.attempt` deduplicates its
irrevocable effects. Nested statements share that attempt, so a call mirrors nothing of its own. Mirroring the frame after each nested statement
would cost every call, to shorten only the restart of a long one.

**Only `COMMIT` serializes a frame.** A committed transaction cannot be undone, so a procedure's `COMMIT` ends the step, and its frames become
session state. For that reason a body compiles to a flat list of instructions: a position is an index, not a C++ stack. Loops read all rows of
their query first, so a frame holds values and no executor.

**Our own PL/pgSQL parser.** libpg_query's returns JSON and has no catalog, on which the meaning of `%TYPE` and of qualified names depends.

**Deferred events and pending notifications are tree entries.** Like deferred foreign key checks, they then follow savepoints and are mirrored
without further code. `COPY` stores its `AFTER` events there too, because it spans steps.

**Notifications travel in replies.** A commit appends to a ring, and a listener's position in it is session state that advances with a reply. A reply
is delivered once, so a notification is too. The node pushes only a `NotificationHint`, which may be lost or repeated, and the gateway answers it with
an empty request. Pushing the payloads would have needed a second acknowledged sequence in the protocol. The price is one more round trip between the
gateway and the node.

**No lock orders notifying commits.** PostgreSQL holds one across the commit's flush. Here a listener stops at the first batch whose commit is pending,
so committers never wait for each other. A listener that the ring overtakes is ended, so that it cannot stop writers.

## Evidence

`tests/fault/test_routines.py` and `tests/clients/test_job_queues.py` kill the primary three times in each test.

CPU time of all server processes in µs a transaction, at 922e9fda's features, beside PostgreSQL 18 with a synchronous standby. pgbench ran 8 serializable
sessions on 50 services, in three alternating runs of 3 s. Other work kept the load average above 100 on 32 cores, so rates are not reported.

| | Holdfast, with its gateway | PostgreSQL |
|---|---|---|
| `book.pgbench`, ten statements | 3,272 to 3,475 | 1,659 to 1,792 |
| `book_call.pgbench`, one call | 801 to 992 | 1,090 to 1,370 |
| The same with the audit trigger | 1,001 to 1,215 | 1,324 to 1,421 |
| An `INSERT` with `pg_notify` | 720 to 840 | 891 to 1,272 |

## What is left

A trigger, and a routine that a serializable or a writing statement calls, usually run on the write thread, where they yield like other tasks. One core
thus limits their rate. Nested statements use no [write lists](write-lists.md): a list does not record its sequence values in `session.attempt`, and a
restarted statement could then draw other values than those that its notices have shown.
