# A takeover repeated setval, so nextval returned values twice

**Found by** independent testers of session continuity and of isolation (models).

**Symptom.** A statement called `setval(s, 1000)` and then waited for a lock. Others drew 1001 to 1003. After a takeover they drew them again.

**Cause.** A new primary undoes the writes of the unfinished step and runs it again. Sequence counters are outside the write set, and
nothing recorded the call.

**Fix.** The session mirrors, for each counter, how many calls the step has made and the last position. The counter changes as an effect in
the same batch as that record: with the record first, a takeover in between would lose the call. A single call that is repeated has no effect. If the
counter is where the first attempt left it, the calls simply run again. Otherwise, as when `max(id)` differs under a newer snapshot, a call
takes effect only if it moves the sequence forward. Failing with 40001 in that case was rejected, because the takeover would then end a transaction.

The first fix skipped every call before the first attempt's last one. A tester showed that a restart with fewer calls then set nothing.

The other effects outside the write set were read and need no change: signals are recorded, advisory locks are counted at the end of the
step, and settings, notices and `currval` are not mirrored before it ends.

**Cost.** Each `setval` makes a round trip from the write thread to the session's worker.

**Tests.** `RestartedStatementTest.DoesNotRepeatSetval`, `RunsItsLastSetvalEvenAfterFewerCalls` and `SetsAnotherPositionOnlyIfNoValueRepeats`, and
`SessionProtocolTest.RunsEachSetvalOnce`.
