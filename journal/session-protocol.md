# The session protocol and the gateway

## Problem

No PostgreSQL driver resumes a transaction or numbers its statements, so something that outlives the
primary has to keep the application's socket open and repeat its last statement exactly once. It sits
on every statement's path, and must hold 40,000 mostly idle connections.

The options below were compared by argument; only the chosen ones were built and measured.

## Decisions

**Payloads are raw PostgreSQL messages.** The alternative was a typed protocol (prepare, bind, fetch)
that the gateway translates. Then the gateway would hold statement and portal state, which a resumed
session on another client would lack, and every protocol feature would be written twice. With raw
payloads a reply is a byte string that the node can store and repeat.

**A request ends at the first Sync or Query, not the last one available.** Taking all buffered input
would save round trips for pipelines. But the result of one statement would then wait for a lock wait
in the next, and one sequence number would cover several commits more often.

**The primary announces itself.** Clients keep an idle connection to every node, and `NodeStatus` is
pushed when it changes. Reading etcd from clients would put etcd on the takeover path twice and give
every application host access to it. Probing after a timeout would add that timeout to each stall. As a
result the client's own silence timeout (1 s) plays no part in takeover time and can be generous.

**Silence is counted in heartbeat intervals.** A process that was paused for 4 s would otherwise wake
up, compare timestamps, and drop every healthy connection.

**SCRAM is split at the proof.** Relaying the SASL messages to the node would leave half a login in the
primary's memory, to be mirrored or lost. Giving verifiers to gateways would spread password
equivalents over application hosts. Instead the gateway asks for the salt and forwards AuthMessage and
proof. The cost is that the node does not choose the nonce, so it trusts its clients for freshness; they
hold the cluster secret.

**A cancel by key hits the requests that were sent before it arrived.** A cancel enters through any
gateway thread, which does not know the session's sequence number. During a takeover it can reach the
new primary before the statement that it targets. The options:

| option | result |
|---|---|
| Delay the cancel by 250 ms after a change of primary | The first design. It covers the 80 ms reconnect backoff, but with the session's gateway cut off for 2.5 s the cancel was lost and the statement waited for its lock indefinitely. |
| Share a key table between gateways | Needs shared state between processes and hosts. |
| Forward the cancel to the session's client, which knows the number | Two more messages that every client must implement. |
| Remember the cancel's arrival time, and compare it with the `age` of a later request | Chosen. It needs no new message, and no delay. Transit time only makes a request look younger, so a later statement is never hit. |

The arrival time is not mirrored: on another node's clock it could be too late, and hit the wrong
statement. So a cancel is lost if its primary fails too before the request arrives.

The first design also missed that a cancel by key is not idempotent. If its `CallCompletion` was lost,
the resent copy hit the next statement. The session now mirrors the ids of its last 64 cancels.

**Later correction: a cancel names a number.** The time alone let a cancel hit the next statement in two ways. It was
mirrored with a margin of 250 ms, which a follower's backlog can exceed. And a cancel that lay in the socket of a paused
primary was dated at its late arrival, after the gateway had given up and the driver had gone on. The gateway now looks
the number up, and sends the cancel only while the driver still waits. Numbers alone cannot replace the comparison of ages:
for an idle session, "sent before the cancel, but cut off" and "sent after it" are the same messages in the same order. So
the age remains as evidence about that one number, on one node's clock, and is no longer mirrored. The price is a lost cancel
if the primary changes again while the session's gateway is cut off. That was [corrected later](bugs/early-cancel-lost-in-takeover.md).

**`pg_cancel_backend` is recorded, not deferred.** Holding signals until the step ends would make them atomic with it, but
`SELECT pg_terminate_backend(blocker), pg_advisory_lock(1)` would then wait for ever. The sender mirrors each signal, and a
restart replays the list. A restart that selects other sessions fails, or `ORDER BY xact_start LIMIT 1` would get two victims.

**The absence of a commit outcome proves a rollback only for a while.** Outcomes expired by commit time, and a request
without one got 08006, "rolled back", also after a gateway's pause of 20 minutes. The request's `age` alone is too weak a
test, because a program that resumes from a saved token does not know it. The primary now keeps the token hashes of the
sessions of the last two periods, expires only other outcomes, and answers 08007 for other tokens. Only in its first
period, when it lacks that history, does it use the age. No wall clock takes part.

**Read-ahead has two limits.** With one small limit, an application that writes a whole pipeline before
it reads deadlocks: the gateway waits for the output to drain, and the application for its write. So
the limit rises from 512 KiB to 64 MiB while the output is blocked. Buffering output instead has no
bound, since a short query can return any amount.

**Terminate and a closed socket conflict.** Messages before Terminate should run, but libpq also sends
Terminate when an application closes a connection in a lock wait, and that session should release its
locks. The two look the same on the wire. The gateway runs the messages, and ends the session when one
request takes more than 1 s after the socket has closed.

## Measurements

One gateway thread in front of a stand-in node that answers every statement with one row; pgbench
`-M prepared -c 256 -j 4`, 3 s a run, on a shared 32-core Firecracker VM over loopback.

| run | statements/s | gateway user µs per statement | gateway kernel µs per statement |
|---|---|---|---|
| 1 | 83,600 | 1.6 | 10.2 |
| 2 | 78,900 | 1.6 | 11.0 |
| 3 | 75,600 | 1.4 | 11.6 |

Under strace, 19,200 statements from 64 connections took 19,963 `sendto`, 19,995 `recvfrom` and 793
`epoll_wait` calls, logins included. 10,000 idle sessions added 569 bytes each to the gateway's
resident memory.

The thread is saturated, and about 87% of its time is in the kernel, for one receive and one send per
statement. That is the minimum for this socket API, so tuning the gateway's own code can gain at most
13%. A rate of 150,000 statements/s needs two to three threads on this machine. Submitting the socket
calls of one loop iteration together through io_uring is untried.
