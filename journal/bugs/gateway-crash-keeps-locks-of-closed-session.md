# A gateway crash kept the locks of a session that it was closing

**Found by** an independent tester (a model).

**How it showed.** After a crash beside packet loss, writers waited 10 s for the rows of a transaction whose connection had ended it.

**Cause.** No checkpoint has a session whose connection has let it go, so the next serving process neither continued nor closed it.

**Fix.** Each thread keeps its unconfirmed closures in the shared memory, up to 4,096, and the next process repeats them. A ROLLBACK across pairs is answered only after their release, or after 1 s, so it is in the connection's image until then.

I rejected ending the grace period of the crashed process's clients. A takeover could then close a session whose claim it had not received yet.

**Test.** `test_crash_frees_the_locks_of_a_connection_that_was_closing` in `tests/fault/test_gateway_packet_loss.py`.
