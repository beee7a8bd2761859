# Views of sessions and locks

**Problem.** `pg_blocking_pids` existed, but an operator had no way to find the pid to pass to it. The views must not stall the one
engine thread at 40,000 sessions and 3 million locks, and must add nothing to the cost of a statement.

| question | options | choice |
|---|---|---|
| Consistency | PostgreSQL copies the lock table while it holds every partition lock. Here that would be one step of over a second, four times `failure_timeout`. | Read a lock at a time and yield. `LockState::produce_image` already does that safely for joining followers, so the view reuses it. |
| The last statement of an idle session | It would have to be mirrored with every request, or be wrong after a takeover. | Not shown. The locked keys say more about a blocker than its last statement does. |
| Passwords | Parse the text and blank the literal, or cut it after the keyword | Cut. It also covers text that does not parse, and every form of quoting. It hides the rest of a harmless `WHERE password_hash = ...` too. |
| Finding waiters | Push `NOT granted` into the scan, or a second view | `pg_lock_waits`. It can also name the row, where `pg_locks` shows a wait for a transaction. |

**Key ranges.** A bound is not a key: it may be a prefix with its last byte incremented, or end in a marker for NULL. The key decoder
trusted its input, so it got a bounds check. A bound is first decoded as it is, and otherwise as the prefix that it ends. The other order
would print `x < 10` on a float column as `x <= 9.999999999999998`. Formatting keys more than doubles the time of a scan, so a generator
is told which columns the query uses.

**Measured** once, with 40,303 sessions and 3,000,302 locks, on 20 shared cores at a load average of 80 to 115. Another session ran
`SELECT 1` every 2 ms. No role changed.

| query | time | longest `SELECT 1` |
|---|---|---|
| None | | 8 ms |
| `count(*)` of `pg_stat_activity` | 0.05 s | 12 ms |
| `pg_lock_waits` joined with `pg_stat_activity` | 0.10 s | 10 ms |
| `count(*)` of `pg_locks` | 1.4 s | 29 ms |
| `count(key)` of `pg_locks` | 3.7 s | 52 ms |
| `SELECT * FROM pg_locks LIMIT 1` | 4.4 s | 38 ms |
| `pg_locks` joined with itself to find blockers | 7.5 s | 30 ms |

A catalog scan generates all its rows before it returns one, which is why `LIMIT` does not help.

## Cost at the peak

With 40,000 sessions and 3 million locks,
on a heavily loaded 32-core machine, reading `pg_locks` took 1.4 to 4.4 s, and joining the other two 0.1 s. The longest statement of
another session meanwhile took 52 ms.

## The last statement of an idle blocker

A blocker is usually idle, and it showed no query. The primary keeps a pointer to the latest statement, or the first 1,024 bytes of a
script or a large text, whose syntax trees it should not retain. The options for a takeover, none of them timed:

| option | objection |
|---|---|
| Mirror every text | Up to 1 KiB of stream for each statement |
| Let the follower keep the last request that it saw | A request that starts and ends within one frame is never sent, so the text could be that of an earlier statement. |
| A timer for each session | A timer operation for each statement of a transaction |
| Chosen: one list and one timer for each worker | A takeover in the first 600 ms of idleness loses the text. |

The text is mirrored with its request's number, so the next request outdates it without sending anything. A worker checks 32 sessions
each 20 ms, which bounds the cost at 1.6 MB/s; with more open transactions than that, the delay grows.
The timer made six engine tests and the simulator report unequal digests: it changed the primary while idle nodes were being compared.
So the digest omits this one part, on which no statement's execution depends.

## Logs

The lock table knows only tree ids. The first idea was to look up the names in the request's error handler. That would break the step
rule: the lookup may suspend, and unwinding has changed the session by then. So the lock table calls a `RelationFinder` before it throws.

Literals are removed with PostgreSQL's lexer, which knows every way of quoting. Text that did not parse is never logged, because
`PASSWORD secret` has no literal. The slow-statement log is off by default: it reads the clock after each statement, and a takeover would
log every statement that it delays. Deadlock lines are rate-limited, because a full log queue drops its oldest lines.
