# A gateway upgrade closed plaintext connections after drain_timeout

**Found by** reading.

**How it showed.** A login, or a request that did not fit into the shared memory, was still in progress `drain_timeout` after SIGUSR2. Its connection got 57P01, and its transaction rolled back.

**Cause.** The former serving process had one deadline for the connections that it closes and for those that it hands over.

**Fix.** The second kind has no deadline while a successor receives the handover channel. A stop of the gateway closes that channel, so it waits no longer than before.

**Cost.** A former serving process lasts as long as such a request, and only a fixed number of them can exist, so a further upgrade may be refused meanwhile.

**Tests.** `test_login_outlasts_the_drain_timeout_of_an_upgrade`, `test_large_request_outlasts_the_drain_timeout_of_an_upgrade` and `test_login_in_a_former_process_does_not_delay_a_stop`.
