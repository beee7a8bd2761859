# What a client learns about a lost session

## Proving a rollback

**Problem.** A primary that finds no stored outcome for a request must know whether the request never committed or its outcome was erased.
It trusted the request's age. A gateway whose clocks stood still for 32 minutes repeated a committed INSERT with an age of seconds, and a new
primary reported a rollback.

| option | result |
|---|---|
| `CLOCK_BOOTTIME` for the age | A paused virtual machine can stop that clock too. |
| Report a rollback only for sessions that this primary had | Safe, but every recovery would turn all open transactions of sessions without a commit into unknown outcomes. |
| Store each outcome's commit LSN | The outcome is written before its commit record has an LSN. |
| **Store one LSN that bounds all erased commits** | Chosen. A request carries an LSN that was published before it was first sent. |

The bound is the published LSN at the start of the previous retention period, since every erased outcome belongs to a session that ended before
then. It is a counter of the outcome tree, so it needs no new record. Data of an earlier release has no counter, and gets its published LSN.

The client takes the LSN from the current primary's latest `CommitNotice`, not from the highest one that it keeps as a witness: a forced
promotion reuses LSNs. Notices now also accompany heartbeats, or a gateway that was idle for 10 minutes would get unknown outcomes. A primary
announces its state's published LSN, because the LSN that starts an epoch may name a frame that a crash lost.

## Reporting it

**Problem.** The rollback was a FATAL 57P02. ECPG makes up that code for any closed socket, also after a commit, and psycopg 3.1 drops an
error that the end of the stream follows.

| option | result |
|---|---|
| 40000 | Programs and checkers take it for a commit that was refused after 5 s, on a session that continues. |
| **40P02** | Chosen. |
| Close right after ReadyForQuery | Drivers send ROLLBACK when a statement fails, and its connection error replaces the first one. |
| Answer every further request with the error | A loop that retries class 40 would use up its attempts without reconnecting. |
| Answer one further request | Nine of ten clients showed 40P02. asyncpg's pool showed the 08003 of its reset. |
| **Answer two further requests, or close after 1 s** | Chosen. |

The first version sent ReadyForQuery with the status *idle*. A tester showed that psycopg then skips the `COMMIT` of an application that has caught the error
around a savepoint, and reports success. The status is now *failed* if the transaction had any output. Otherwise it stays *idle*, or psycopg would send a `COMMIT` after an autocommit statement.
