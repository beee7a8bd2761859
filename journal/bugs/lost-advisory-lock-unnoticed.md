# A connection kept committing after it had lost its advisory lock

**Found by** an independent tester (a model).

**How it showed.** The holder of `pg_advisory_lock` worked on the second pair. The first pair restarted, another connection took the lock, and both kept committing.

**Cause.** Nothing asked the first pair about an idle session.

**Fix.** The first pair votes in each commit with writes of such a connection. A lost session fails the commit, and ends the connection. Probing from the gateway would
leave a window, and would not notice a gateway that is cut off from the first pair.

Reads on other pairs at first did not notice the loss. Now the gateway holds each reply with a result until the session on the first pair has answered, so the lock existed after the read.
A vote would have covered only the end of a transaction, and not a `FETCH`. A reply that already waits for other pairs is not checked: a commit has had its vote, and otherwise the request's last reply follows.
That leaves the results in a request that ends with a `ROLLBACK` of several pairs.

**Cost.** Those commits are commits across pairs, and each other reply takes a round trip to the first pair.

**Test.** `test_connection_commits_nothing_after_it_has_lost_its_advisory_lock` and `test_read_fails_after_the_connection_has_lost_its_advisory_lock`.
