# A request that had committed was answered with "rolled back"

**Found by** three independent testers (models), of the clients, of session continuity and of open leads.

**Symptom.** The reply to `COMMIT AND CHAIN`, `COMMIT; BEGIN` or a pipeline with a statement after its COMMIT was lost, and the session
ended before the request was resent. The driver then threw 08006, which the manual defined as a definite rollback. A retry booked twice.

**Cause.** `EndedSessions` appended the same error to every stored outcome. After a ReadyForQuery a driver attributes it to the next
statement, which is why a plain COMMIT looked right. Without one it becomes the result of the request.

**Fix.** A request with a stored outcome ends with 08007, and a final `COMMIT AND CHAIN` now stores its whole reply. The same mistake had
a second form that no tester had reported: one query string can be several requests for the node (a partial reply, a COPY, a Flush, or
over 256 KiB of messages), and the commit may lie in an earlier one. The node's outcome does not say whether the client has seen a
ReadyForQuery since, but the gateway knows, so it replaces the error.

**Rejected.** Changing 40001, 40P01 and 40000 after an earlier commit of the same query string. They describe the transaction of the
failing statement, the session and all earlier results survive, and PostgreSQL sends the same codes. The manual now says so.

**Cost.** After a complete reply, a driver that reads the error attributes 08007 to its next statement, which has not run. That is less
precise than before, and safe. The gateway walks the messages of replies that do not end with ReadyForQuery; this was not measured.

**Tests.** `SessionLifetimeTest.NeverReportsARollbackForARequestThatCommitted` and `tests/fault/test_lost_session.py`.
