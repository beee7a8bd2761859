# After a password change, a gateway upgrade ended a connection that was changing its pair

**Found by** an independent tester (a model).

**How it showed.** The connection got 28P01 when SIGUSR2 or a crash came while it opened a session on another pair.

**Cause.** An outdated ticket needs an open session as its sponsor. The only one had just gone to the pool, which is in no connection's image.

**Fix.** The connection keeps its former session, in its image too, until the new one is open.

**Test.** `test_connection_with_outdated_credentials_finishes_its_move` in `tests/fault/test_gateway_packet_loss.py`.
