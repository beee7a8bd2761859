# Testing network faults on real processes

The simulator models TCP, etcd and the drivers. A fault suite on real processes has to show that those
models miss nothing, so it needs cuts that behave like real ones and a check that does not trust the server.

## Cutting links

| option | assessment |
|---|---|
| A TCP proxy that stops forwarding | Its kernel still acknowledges segments and completes handshakes, so there is no retransmission backoff and no one-way loss. |
| nftables on the machine's loopback | Changes shared configuration, and a killed test leaves its rules behind. |
| Named namespaces on a bridge, with rules in each host | Names outlive a killed test, and a cut between several hosts is not atomic. |
| Unnamed namespaces around a router namespace | Chosen. One `nft` transaction in the forward hook is the whole cut. The test runs on the router, so it can observe a node that is cut off and keep a client connected to it. The kernel frees everything with the last process. |

## Checking the history

Lists give the order of writes, as in Elle's list-append test. They cannot show a phantom, because each is one
row, so half of the keys are ranges with one row per element. Real-time order has a quadratic number of edges; a
chain with one vertex per acknowledgement makes it linear.

Waiter order needs proof that a request is queued, because a resend does not preserve the order of sending among
gateways. An observer polls `pg_blocking_pids` for each waiter before the next one starts.

## What the suite found

**A slow etcd prevented every takeover.** With 300 ms of delay on each request and `etcd_timeout` at 250 ms, the
standby abandoned each read just before its answer, and the pair was still down after 60 s.

| option | assessment |
|---|---|
| A longer timeout | Moves the threshold, and a takeover waits that long for each member that drops packets. |
| Doubling the timeout after each failure | After an outage or an election, the pending request delays the takeover by up to the doubled timeout. |
| Retry after 250 ms as before, but keep the earlier requests running and accept their answers | Chosen. Reads may be stale anyway, and a repeated compare-and-swap is the same request. |

**A cancel was lost** if the session's gateway reached the new primary late; see `session-protocol.md`.

## Evidence that the suite can fail

With the reply rule removed from `PrimaryStream`, all five variants of the fencing test fail: the client that stayed on the
old primary had acknowledgements for requests that the new primary lacked. The unchanged code passed 68 seeds of the random
fault test.

## Wrong guesses

- A lagging etcd member was expected to serve old records by itself. Reads are linearizable, so the test needs a proxy
  that turns them into serializable reads of an isolated member.
- A deposed primary was expected to close its client connections. It keeps them and reports that it is not the
  primary, so a client that ignores this status waits indefinitely.
- A FATAL error was expected to reach the application with its SQLSTATE. psycopg 3.1 drops it when the connection
  closes at the same time.

## Stalls on a shared machine

The stall is the longest statement that does not wait for a lock. The ranges cover all directions of a cut and two to four
runs, on a 32-core machine that other jobs kept at a load average of 25 to 100.

| fault | result | stall |
|---|---|---|
| The primary is paused for 4 s | Takeover | 0.3 to 0.4 s |
| The primary is cut off from everything for 4 s, in one or both directions | Takeover | 0.3 to 0.6 s |
| The members are cut off from each other | One replaces the other with the spare | 0.3 to 0.5 s |
| The primary is cut off from all gateways | Handover | 0.6 to 1.0 s |
| The primary is cut off from etcd, or etcd is electing, paused or down | No role change | Under 0.2 s |
| The primary dies while every etcd request takes 300 ms | Takeover | 1.0 to 1.1 s |
| The primary and one etcd member, also the leader, are cut off together (election timeout 500 ms) | Takeover | 0.3 to 1.6 s |
| A gateway is killed or cut off | Its locks are released after 10.1 s or 11.1 s | Under 0.3 s on other gateways |
