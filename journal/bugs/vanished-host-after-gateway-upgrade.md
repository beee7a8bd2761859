# After an upgrade, the session of a vanished host kept its locks

**Found by** an independent tester (a model).

**How it showed.** A row was still locked after 97 s, instead of 60 s.

**Cause.** TCP sends no keepalive while output is unacknowledged, so the gateway watches a connection after each write. A new serving process did not watch those of its predecessor.

**Fix.** It watches every connection that it continues.

**Test.** `test_vanished_host_loses_its_session_after_an_upgrade` in `tests/fault/test_gateway_succession.py`.
