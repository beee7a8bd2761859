# A COMMIT that never ran got the reply of an earlier one

**Found by** an independent tester (a model).

**How it showed.** A connection kept a session on the first pair for an advisory lock. That session was lost while its commit decision was unanswered. The application's next
`COMMIT` got a lone ReadyForQuery, which pgjdbc takes for success, although its transaction was rolled back.

**Cause.** A pair answers the last request of a lost session with that request's stored reply and 08007. The gateway passed this on for any request, also if it answered the
gateway's own vote or decision.

**Fix.** `BranchSession` passes it on only for the request that it answers. Any other request, queued or later, gets only a fatal error, and 40P02 in place of 08007.

**Test.** `BranchSessionTest`.
