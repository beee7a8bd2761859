# An upgrade closed a connection that was logging in

**Found by** an independent tester (a model).

**How it showed.** A login that outlasted SIGUSR2 by 250 ms succeeded, and got 57P01 a second later. So did a connection whose pending bytes had not fitted into the shared memory.

**Cause.** Only connections with a complete checkpoint passed to the next serving process. The former one drained the others like TLS connections.

**Fix.** The former process hands each such connection over between two requests: it sends the socket and the session's image through a Unix socket pair that the supervisor keeps.
The current serving process reads that pair, so the handover also works across a second upgrade.

I rejected two smaller changes. A longer wait for logins would let one slow client stall all others. Serving the connection in the former process would keep the old program running without a limit.

**Cost.** The shared memory has a new format, so a gateway of an earlier version refuses SIGUSR2, and must be restarted once. A login or request that outlasts `drain_timeout` still ends with the former process.

**Test.** `test_login_that_spans_two_upgrades_passes_to_the_last_process` and `test_upgrade_keeps_a_connection_whose_input_exceeds_the_shared_memory` in `tests/fault/test_gateway_succession.py`.
