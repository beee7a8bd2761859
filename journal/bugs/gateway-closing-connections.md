# The gateway closed some connections too early, and others too late

**Found by** an independent tester of the clients (a model).

| symptom | cause | fix |
|---|---|---|
| Statements before a Terminate were dropped if over 512 KiB were waiting. | A hangup closed a socket whose reading was paused. | An application's socket is read to its end, which the kernel's buffer bounds. |
| A vanished host kept its locks for 15 minutes. | TCP sends no keepalive probe while output is unacknowledged. | Every 5 s after a write, the gateway reads `TCP_INFO`, and closes after 60 s of unanswered retransmissions. |
| A draining gateway waited 30 s for a session that was idle after a failed COPY. | The empty replies to the ignored data counted as a transaction. | An empty reply leaves the state as it was. |
| Two gateways that got SIGTERM together both closed their port. | Each took the other for its successor. | A draining gateway binds an abstract Unix socket name, and a successor is a listener beyond the number of those. |

`TCP_USER_TIMEOUT` was rejected without a trial, because it also ends a connection whose live peer keeps its window closed. A host that
vanishes in that state is noticed at the second unanswered window probe, and those are up to two minutes apart.

**Tests.** `tests/fault/test_gateway_connections.py` and `test_gateway_restart.py`.
