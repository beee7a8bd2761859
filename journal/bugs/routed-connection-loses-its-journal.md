# A distributed connection stopped surviving crashes after one shortage of shared memory

**Found by** an independent tester (a model).

**How it showed.** Other connections filled the shared memory for a moment. A later crash ended an open transaction that had no pending bytes.

**Cause.** When the image of a distributed session did not fit, the connection dropped its journal for good.

**Fix.** It keeps the journal, and stores the whole image again once no bytes are pending. If there is still no room, it tries every 250 ms, because an idle connection has no further event.

**Test.** `test_connection_survives_crashes_again_after_a_shortage_of_shared_memory` in `tests/fault/test_gateway_succession.py`.
