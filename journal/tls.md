# TLS, and who may connect to what

## Problem

Nodes and gateways proved a shared secret and then spoke plaintext, in networks that the operator
declared as trusted. Every gateway, and so every application host, held the secret that also opened
the replication stream. etcd had no authentication: any local user could name the primary.

## Where TLS sits

| option | judgement |
|---|---|
| OpenSSL on the descriptor | A write can want a read and the reverse, and decrypted input can wait inside OpenSSL where level-triggered polling does not see it. |
| A second socket class around `TcpSocket` | Makes every gateway call virtual, and needs its own flush hook and its own view of the descriptor for notices. |
| A filter without I/O inside `TcpSocket` (chosen) | Connecting, refusal, batching and flow control stay as they are. Plaintext pays a null check for each send, flush and read. |

The messages of one loop iteration share a record. A client creates its key share only once TCP has
connected, so the refused reconnect that proves a peer dead costs what it did before. A TLS failure
is `kFailed`, never `kRefused`: an expired certificate is no proof of death.

## Notices

The watchdog and the crash handler write into a peer connection while the loop cannot. A private
record type between TLS records, with a MAC under an exported key, would be strictly signal-safe, but
is cryptography of our own. Instead the flag that keeps a notice out of the middle of a message now
also guards the `SSL` object, and the notice is an ordinary record. A short message waits as plaintext
until the flush, so a status that was queued before a long step does not block that step's notices.

I assumed that `SSL_write` allocates nothing once its buffers exist. A test that counted OpenSSL's
allocations found three. I next blamed the error queue of a new thread, also wrongly: they are in the
write path itself. At first the handler only set a 1 s alarm, so that a crash inside the allocator
could lose the notice but not hang the node. TSan rightly reported the calls of `malloc`. OpenSSL's
allocation functions were then replaced, and took from a static buffer once a thread was in the handler. The
alarm remained for OpenSSL's locks.

That design had three threads and a signal handler sharing one `SSL` object, and calls for the flag all through `TcpSocket`.
It is replaced: a status connection moves to one `peer-status` thread, which alone writes and encrypts. The watchdog and the
crash handler send it a datagram, and the handler waits up to 1 s for the answer with `poll`. Both calls are
async-signal-safe, so the allocator replacement and the alarm are gone. A status costs one more thread wake-up.

## Gateway credentials

A second secret for the peer address was the first idea. It is redundant: a gateway on another machine
implies TLS on all of a node's listeners, and there the role in the certificate decides. Roles are
checked instead of host names, because a node's certificate already opens everything that
impersonating another node would.

etcd accepts any certificate of an authority that it trusts, so gateways have a second authority.
They still have to read the fleet directory.

| option | judgement |
|---|---|
| etcd's users and roles | Its JSON gateway takes no user from a certificate. Nodes too would need tokens, which expire, on the path of a takeover. |
| Nodes serve the directory | A gateway would need seed nodes, and the pool replaces nodes. |
| A read-only proxy beside each member (chosen) | One more process, and no change to gateways or to the takeover. |

A gateway chooses the SCRAM message that a proof signs, so it can repeat a login that it has relayed.
A nonce from the node would not help much, since the gateway can also just keep the session.

## Measurements

Two local clusters, one with `--tls`, ran alternately on a 32-core virtual machine with a load average of
70 to 90, so only large differences mean anything. Both reach etcd through TLS.

| after SIGKILL of the primary, 21 times each | plaintext | TLS |
|---|---|---|
| Next statement, median (range) | 14 ms (9 to 22) | 16 ms (10 to 26) |
| Its commit, median (range) | 20 ms (18 to 34) | 29 ms (21 to 39) |

An earlier run of 9 gave medians of 16 and 25 ms for the statement, and 32 and 50 ms for the commit.
Gateways are already connected to the standby. The spare opens a new connection to the new primary before
commits resume, and its handshake is the likely cause of the difference; a standing connection would
remove it.

| CPU time of a point SELECT, pgbench with 64 sessions, no polling | plaintext | TLS |
|---|---|---|
| Primary, µs | 10.0, 7.4, 9.3 | 11.3, 9.6, 15.8 |
| Gateway, µs | 11.7, 8.8, 11.0 | 23.2, 16.7, 27.1 |
| Statements/s | 16,188, 30,945, 23,847 | 11,408, 17,764, 12,742 |

pgbench shared the overloaded cores, and pays for TLS too. The gateway's profile is flat, with 20% in
OpenSSL. An idle TLS session takes 17 KiB in the gateway. The plaintext path was not timed against the
commit before TLS, because this noise would hide a few null checks.

## Cost on a shared machine

Measured with `cluster start --tls` against a default cluster, on a heavily loaded 32-core virtual machine:

| | plaintext | TLS |
|---|---|---|
| Commit after SIGKILL of the primary, median of 21 | 20 ms | 29 ms |
| CPU time of a point SELECT (`pgbench -M prepared -c 64`) on the primary, median of 3 | 9 µs | 11 µs |
| The same in the gateway | 11 µs | 23 µs |

An idle TLS session takes 17 KiB in the gateway.
