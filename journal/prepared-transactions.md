# Prepared transactions

## Problem

A commit across pairs needs a state between open and committed that outlasts the session and a restart of every node, with its locks.
Locks were volatile, and a recovery rolled back every open transaction.

## Options

| question | rejected | chosen |
|---|---|---|
| How a prepare and a decision become durable | Records with their own publication, voiding, refusal and stored outcome | An action attached to an ordinary commit of the session. Roles, backups and promotion need no new case. |
| How readers see it | A further state of write sets, in every visibility check | An open transaction of a *holder*, a session id without a client |
| Its locks on followers | Build them from the log at a takeover: 1.2 s for 3 million | Mirror them as usual. Only a recovery reads the logged copy. |
| Moving the locks to the holder | Index them again | Index entries keep the session's id, and a map from transactions to holders redirects them |

## What the design had missed

- The session's commit outcome is a row that its transaction writes. Kept with the prepared writes, it would block the session's next commit.
  So a prepare publishes its last write set, which holds only that row.
- Deferred checks were keyed by session id, so the session's next `SET CONSTRAINTS` would have waited for its own prepared transaction.
- A lost session is told that its transaction was rolled back. For COMMIT PREPARED that is false, and a client that then repeats the transaction
  sells twice. The node looks for the keywords in the lost request, and answers "unknown" if it finds them, or if it cannot see the statement's
  text while transactions are prepared. Tracking statements in the gateway would have cost every Parse.
- The first version restored the logged locks in one step: 1.2 s for 3 million. The memory limit admits enough to outlast the step watchdog at every
  recovery. The restoration now yields, and logins and image rounds wait for it.

## Measurements

With 3 million row locks, PREPARE took 0.27 s and COMMIT PREPARED 3 ms. Another session's longest commit was 10 ms during the first, 19 ms during a
takeover in between, and 6 ms during the second. One run.

`bench/two-phase`, in commits/s, three alternating runs of 4 s without failures. Holdfast was built with -O1, and the 32-core machine had a load average of
30 to 40, so the runs differ more than the systems do. They show only that the second commit roughly halves the rate on both.

| clients | system | plain | with an id | two phases |
|---|---|---|---|---|
| 1 | Holdfast | 268, 512, 295 | 361, 943, 209 | 216, 468, 206 |
| 1 | PostgreSQL 18 with a synchronous standby | 731, 305, 623 | 564, 264, 591 | 282, 132, 373 |
| 16 | Holdfast | 2,988, 2,969, 5,212 | 2,810, 1,835, 8,920 | 1,722, 1,209, 6,361 |
| 16 | PostgreSQL | 6,206, 2,945, 8,156 | 4,522, 2,760, 6,177 | 2,547, 1,837, 3,036 |
