# A connection kept committing after it had lost its advisory lock

**Found by** an independent tester (a model).

**How it showed.** The holder of `pg_advisory_lock` worked on the second pair. The first pair restarted, another connection took the lock, and both kept committing.

**Cause.** Nothing asked the first pair about an idle session.

**Fix.** The first pair votes in each commit with writes of such a connection. A lost session fails the commit, and ends the connection. Probing from the gateway would
leave a window, and would not notice a gateway that is cut off from the first pair. Read-only statements on other pairs, and idle listeners, still do not notice the loss.

**Cost.** Those commits are commits across pairs.

**Test.** `test_connection_commits_nothing_after_it_has_lost_its_advisory_lock`.
