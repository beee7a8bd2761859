# A gateway's death ends its open transactions (open)

**Found by** the authors, when they designed [the session protocol](../session-protocol.md).

**How it shows.** The application's socket closes. Its transaction keeps its locks for 10 s and is rolled back, and a COMMIT in progress has an unknown outcome.

**Why no fix is possible for PostgreSQL drivers.** The driver's TCP connection ends in the gateway's process. A driver that loses it reports the loss and forgets
the transaction; none reconnects and resends, and the protocol has no message that resumes a session. A second process could hold the socket, but would lack the
TLS state and the bytes that the first had read, and would fail with its machine too. The session itself does survive on the nodes, and a client of the session protocol
that has its token can continue it.

A gateway on the application's own host confines the loss to a crash of that one process.

**Test.** `test_transaction_continues_after_its_gateway_dies` is an expected failure.
