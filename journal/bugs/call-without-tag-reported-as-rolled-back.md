# A committed CALL that ended without its tag was reported as rolled back

**Found by** an independent tester (a model).

**How it showed.** A CALL committed, and ended with PortalSuspended or an error before its Sync. The session was lost, and the Sync got 40P02.

**Cause.** The gateway recognized a possible commit only by a CommandComplete.

**Fix.** Outside a transaction block and a COPY, those two messages count as a possible commit too.

**Cost.** The gateway does not know the statement. So any session that is lost between such a message and its Sync gets 08007 instead of 40P02.

**Test.** `test_commit_of_a_call_without_its_tag` in `tests/fault/test_lost_session_after_commit.py`.
