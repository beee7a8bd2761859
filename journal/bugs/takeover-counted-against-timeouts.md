# A takeover counted as idle time and as waiting for a standby, and lock_timeout started again

**Found by** independent testers of recorded histories, session continuity, the clients and open leads (models).

| symptom | cause | fix |
|---|---|---|
| A COMMIT sent in time failed, because `idle_in_transaction_session_timeout` had ended the session. | The new primary armed the timer at the old deadline, which had passed before the request was resent. | No idle timeout ends within 2 s of a takeover or an eviction. It starts again if the last reply may have been held, or is repeated. |
| After a lock wait through ten switchovers, a commit was refused after 1 ms. | Each takeover added up to 500 ms of the lock wait to the time that the commit had waited. | A lock waiter adds nothing, and any delay is used up by the execution that follows it. |
| A COMMIT whose deferred check had waited 6 s for a lock was refused 20 ms after a takeover. | Only the old primary knew that this was no wait for a standby. | The wait starts anew for a commit that is a lock waiter. |
| A commit could be refused just before the spare was admitted. Found by reading. | A takeover of over 5 s used up the whole wait. | No commit is refused within 2 s of a takeover or an eviction. |
| `lock_timeout = 10s` ended a wait after 17 s, and `waitstart` moved. | An image of a waiter had no time. | It has the time waited. |

Not counting a takeover at all was rejected. A COMMIT that is sent during one does wait for a standby, and the fault tests require its
refusal 5 to 5.5 s after it was sent.

**Cost.** An idle transaction can keep its locks up to 3 s longer.

**Tests.** `TakeoverTest.GivesAnIdleTransactionTimeToResendItsRequest`, `CountsIdleTimeFromARepeatedReply` and
`LetsASpareJoinAfterATakeoverThatOutlastedTheCommitTimeout`; `RestartedStatementTest.WaitsFiveSecondsForAStandbyAfterItsLockWait` and
`KeepsItsLockTimeoutOnANodeThatJoinedLater`. An earlier test required a commit after `pg_sleep(1)` to be refused after 4.7 s, which was
this bug. Its replacement, `CountsTheTakeoverAsWaitingForAStandbyOnlyIfTheCommitFollowsAtOnce`, has windows of the same 200 ms.
