# With hundreds of gateway threads, TLS handshakes timed out and kept a restarted node out of the pair

**Found by** an independent tester of access control (a model).

**How it showed.** With 704 gateway threads, a restarted node's write thread stayed at 100% for up to 20 s. A pair without a spare
refused commits, and a rolling restart ended sessions.

**Cause.** A handshake took the write thread about 4 ms, and all of them ran interleaved. Both sides give one up after 1 s, and the
client retries at once, so most of the work was discarded.

**Fix.** `PacedAcceptor` starts one handshake at a time, the newest first, and drops connections whose client has given up. After each
it pauses for as long as the handshake work took. A primary that is asked to stop or to hand over first waits while clients are still
connecting to its standby.

The first version had no pause. The handshakes then succeeded, but a node needs a loop iteration for each disk call of its start,
and each iteration had a handshake in it. The wait before a handover came last, after a rolling restart had stalled for 6.6 s.

| single runs, 704 threads, load average 80 to 130 on 32 cores | from the start of the node to its admission |
|---|---|
| One handshake in each iteration | 1.1, 3.1, 2.9 and 1.3 s |
| With the pauses | 0.7, 0.7, 0.7 and 0.6 s |

**Cost.** Under a backlog, handshakes get less than the whole thread, so the last client connects later than it ideally could.

**What remains.** Every client that has lost its connection needs a new handshake. A primary that was paused for 1.5 s and kept its role
(`failure_timeout = 2s`) still stalled some of the 704 threads for 3.8 s. A takeover by a node that has only just started has the same
wait. Three rolling restarts with the final code had no error, but their longest statements took 0.8, 3.9 and 12.8 s. The wait before
the handover reached its limit in each, and the last figure includes two further role changes whose cause I did not establish. So the
bound of 3 s is not restored at this number of threads on an overloaded machine.

**Tests.** `TlsTest.StartsTheNewestHandshakeFirstAndSkipsClosedConnections` and
`SwitchoverTest.StoppingPrimaryWaitsWhileClientsConnectToTheStandby`. The pause has no test of its own.
