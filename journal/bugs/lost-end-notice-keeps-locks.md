# An idle transaction kept its locks if the gateway missed the end of its active session

**Found by** an independent tester (a model).

**How it showed.** `idle_in_transaction_session_timeout` ended a transaction on its active pair while the gateway's link was cut, or that pair restarted. The other pairs kept its locks until the client acted.

**Cause.** Only the active session has the timer, and its one notice was the gateway's only reason to close the others.

**Fix.** The reply names the timeout, and the gateway ends the connection 1 s after it. The gateway is the one place that sees all of a connection's requests. A timer on each branch would need to ask the active pair,
and claiming idle sessions after a reconnection would not help while that pair is down.

**Test.** `test_idle_timeout_frees_the_locks_of_a_transaction_that_has_lost_a_pair`.
