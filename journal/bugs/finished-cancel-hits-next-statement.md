# A finished cancel hit the next statement of a distributed database

**Found by** an independent tester (a model).

**How it showed.** 103 to 255 of 2,000 statements that followed `PQcancel` got 57014.

**Cause.** The gateway posted the cancel to the connection's thread, and closed the cancel connection at once. That thread read the next statement first.

**Fix.** The cancel connection closes only after that thread has applied the cancel to the request numbers of that moment. A gateway takes this path for all of its own connections, and on a single pair also waits for the primary.

**Test.** `test_finished_cancel_hits_no_later_statement` in `tests/fault/test_cancel_delivery.py`.
