# A procedure that had committed was reported as rolled back

**Found by** an independent tester (a model).

**How it showed.** A procedure raised over 256 KiB of notices, committed and continued. Both members then restarted. The client got 40P02,
and its retry applied the committed rows again.

**Cause.** A commit outcome names one sequence number, and a partial reply continues under the next. The gateway covered that only by
looking for the tag `COMMIT`, which a procedure's commit and a listener's autocommit write do not have.

**Fix.** A client acknowledges only replies that were not partial, and keeps its `known_commit_lsn` while it continues one. The primary
answers 08007 if the session's outcome is from any later request. This changes no message and no stored format. The alternative, to store
in the outcome where its request ends, fails because that is unknown at the commit.

A driver's batch can also span requests without a partial reply, as with Flush. The gateway therefore counts the tags `CALL` and `DO` as
commits until the next ReadyForQuery, and so does a restarted gateway with a partial reply whose start it has not saved.

**Cost.** In those two cases a request that has committed nothing can get 08007 instead of 40P02.

**Test.** `tests/fault/test_lost_session_after_commit.py`. Its first version passed without the fix: one notice of 300 kB did not split the reply.
