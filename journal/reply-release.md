# Where a reply waits for the standby

## Problem

No reply may reach an application before the standby has the frame that holds it. A statement then
makes four network hops: gateway to primary, to the standby, back to the primary, and to the gateway.

## Options

| option | how it works |
|---|---|
| **Pipelined** (chosen) | The engine keeps executing. One frame holds a whole round of requests, and their replies wait at the primary. |
| A frame for each request | Each request is sent to the standby by itself, but others execute while it waits. This is what a thread for each session with a synchronous mirror call would do. |
| Stop and wait | The engine starts the next request only when the standby has the last one. |
| Release in the client | The primary sends the reply at once, with its frame's position. The standby tells every client what it has received, and the client holds the reply until then. Three hops. |

Commit 37510b0 adds the last three behind `HOLDFAST_REPLY_MODE`, and commit ba26cf0 removes them.

## Method

`holdfast bench`, SERIALIZABLE, variants in alternation. No run had an error, an abort, a refusal or a wrong answer.

- **One machine.** 600 services, data in memory, 256 sessions, 2.5 s runs. Three nodes and three gateways
  shared 8 cores and the generator had 4 others. The other 20 cores were compiling.
- **Separate machines.** 400 services, TLS, no spare, runs of 2 to 5 s. The primary and the standby were virtual
  machines with 4 cores. A third with 8 had the generator, etcd and a gateway with two threads. Their traffic passed through
  tunnels that use the same cores, which is slower than a real network. The round trip was about 2 ms, but
  drifted to twice that within a minute, and processor speeds can differ by a factor of 2. So only large differences, and
  the variants that ran at the same time, can be compared.

## Waiting inside each statement

| | pipelined | a frame for each request | stop and wait |
|---|---|---|---|
| One machine: thousand statements/s | 70.2, 59.5, 58.0 | 24.2, 23.9, 23.1 | 23.9, 17.2, 22.2 |
| One machine, 10,000/s: p50, µs | 158, 155, 165 | 171, 163, 179 | 145, 161, 153 |
| The same: p99 | 1055, 691, 659 | 651, 1335, 1007 | 503, 647, 743 |
| Separate machines, 64 sessions: thousand statements/s | 7.7, 7.5, 10.7 | 7.6, 11.0, 11.0 | 0.44, 0.44, 0.40 |
| The same, 1,024 sessions | 36.8, 50.5, 40.2 | 26.8, 25.3, 30.1 | |
| Separate machines, 10,000/s: p50, ms | 3.8, 5.0, 9.3 | 5.1, 5.5, 7.3 | Overloaded |
| The same: p99 | 7.1, 11.2, 18.8 | 12.9, 15.6, 19.7 | Overloaded |
| Separate machines, 200/s: p50, ms | 4.8, 4.6, 8.1 | | 8.3, 7.2, 15.8 |
| The same: p99 | 7.9, 8.1, 15.5 | | 23.2, 33.3, 74.2 |

Stop and wait runs one statement per round trip. At a low rate on one machine it costs nothing, so a test
there would not have shown the fault. Most of the pipelined design's gain on one machine comes from sharing
frames and system calls among requests, not from overlapping the wait.

## Release in the client

### The fencing argument

1. The primary sends a reply early only while the configuration record names a standby. The reply names its
   frame as (epoch, LSN).
2. A follower announces a position only from the object that acknowledges frames. It destroys that object before a takeover,
   and then applies all that it has received. A spare gets only frames that the standby has. So an announced
   frame is in the state of every later primary.
3. A client releases a reply only for an announcement of the same epoch and at least that LSN. A later epoch
   proves nothing, because the frame may have been lost. The client then drops the reply and sends its request again.
4. The frame was sealed after the request arrived and was received before any takeover, so a read is not stale.
5. The primary repeats its standby's position on each tick, for a client that cannot reach the standby.

It passed 300 simulator seeds.

### Measurements

| | at the primary | in the client |
|---|---|---|
| Separate machines, 1,000/s, run at the same time: p50, ms | 3.74, 5.18, 5.44, 4.45, 4.74 | 2.96, 3.81, 3.97, 3.49, 3.50 |
| The same: p99 | 7.3, 13.5, 11.8, 9.2, 12.5 | 6.3, 10.6, 10.5, 7.9, 10.1 |
| The same: COMMIT p50 | 4.5, 6.3, 6.6, 5.6, 6.0 | 4.7, 6.4, 7.1, 5.6, 6.3 |
| Separate machines, 10,000/s: p50, ms | 3.8, 5.0, 9.3 | 3.4, 3.3, 4.5 |
| The same: p99 | 7.1, 11.2, 18.8 | 8.9, 13.2, 10.5 |
| Separate machines, 2,048 sessions: thousand statements/s | 41.4, 56.9, 55.5 | 61.7, 73.7, 51.4 |
| One machine: thousand statements/s | 70.2, 59.5, 58.0 | 65.3, 61.7, 57.6 |
| One machine, 10,000/s: p50, µs | 158, 155, 165 | 156, 154, 171 |
| The same: p99 | 1055, 691, 659 | 1543, 735, 951 |
| The same: COMMIT p50 | 216, 206, 221 | 253, 261, 287 |
| One machine, 16 gateways, 10,000/s: p50, µs | 216, 236, 219 | 663, 651, 615 |
| The same: p99 | 823, 1207, 1007 | 2895, 3007, 3295 |
| One machine, 16 gateways: thousand statements/s | 38.7, 37.5, 35.3 | 43.6, 45.9, 45.3 |

### Decision

On separate machines it saves the expected quarter of the median, and 11 to 22% of p99. COMMIT gains nothing,
because it waits for publication at the primary. It lost for these reasons:

- The standby makes one `send` for each client and frame. That triples the latency with 16 gateways, and cannot serve
  40,000 direct clients. Frames could name the clients that wait for them; that was not built.
- Every client becomes part of the fence. Today a client that ignores epochs still gets no reply from a deposed primary.
  With early replies, one error in any implementation of the session protocol shows a write that is then lost.
- A deposed primary that resumes sends replies again, so the check that the standby's last acknowledgement is
  recent ([fencing.md](fencing.md)) protects nothing.
- A client that loses only its link to the standby waits up to a tick, 25 ms, for every reply.

It would be worth another look for a pair that spans distant zones and has few gateways.
