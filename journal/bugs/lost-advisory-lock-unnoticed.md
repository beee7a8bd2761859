# A connection kept committing after it had lost its advisory lock

**Found by** an independent tester (a model).

**How it showed.** The holder of `pg_advisory_lock` worked on the second pair. The first pair restarted, another connection took the lock, and both kept committing.

**Cause.** Nothing asked the first pair about an idle session.

**Fix.** The first pair votes in each commit with writes of such a connection. A lost session fails the commit, and ends the connection. Probing from the gateway would
leave a window, and would not notice a gateway that is cut off from the first pair.

Reads on other pairs at first did not notice the loss. Now the gateway holds each reply with a result until the session on the first pair has answered, so the lock existed after the read.
A vote would have covered only the end of a transaction, and not a `FETCH`. A reply that waits for a commit's decision is not checked, because that has had its vote.
At first, no reply with another call was, which left the results before a `ROLLBACK` or a query of all pairs. The check now follows a rollback and precedes other work.
The row count of a write in an open transaction is not checked, because its commit is. Checking it had stopped such writes while the first pair was unreachable.

**Cost.** Those commits are commits across pairs, and each other reply takes a round trip to the first pair.

**Test.** `test_connection_commits_nothing_after_it_has_lost_its_advisory_lock` and `test_read_fails_after_the_connection_has_lost_its_advisory_lock`, and `tests/distributed/test_lost_sessions.py`.
