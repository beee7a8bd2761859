# Connections to workers, and who polls

## Problem

Every request and reply passed through the write thread, which spent over half of its time moving messages. One pair stopped at
about 162,000 statements/s with 40,000 sessions on 32 cores. Session records were 55% of the standby's apply time, also on one thread.

## Method

Rates are thousand statements/s of the booking mix, and costs are µs of CPU time for a statement, without polling. *Quiet* figures come from
otherwise idle 32-core virtual machines and plain GCC builds. *Busy* ones come from such a machine at a load average of 25 to 100, where one
binary varies by 30%. No run had an error or a wrong answer.

## A shortcut instead of a replacement

The first design gave each session one connection to its worker for all of its messages. A takeover would then have waited for a handshake with each
worker, and fragments, cancels, liveness and relays would have needed a second implementation. So a worker connection carries only the first transmission of a
request and its reply. Everything else, and every repetition, keeps the main connection. Dropping a worker connection is therefore always safe, and older clients still work.

| rule | otherwise |
|---|---|
| A worker reads a shared copy of the write thread's view when a request arrives. | It misses a commit that another worker has acknowledged. The first design lacked this rule: a view used to arrive with each request. |
| Replies wait for a permit that covers their batch, whose expiry the worker checks again. | A deposed primary answers after a pause. |
| Both ends name their last commit first. | A node with an old disk serves. |
| A repetition moves the reply to the main connection, and a late original cannot move it back. | The reply goes to a connection that the client has closed. |
| A client probes a connection that owes replies, and gives it up after 300 ms. | Its sessions hang. |

On a follower, each worker applies its sessions' changes in batches of 32 KiB or 10 ms. A mutex for each worker lets the write thread apply
them instead, for a takeover, a digest or a backlog over 256 KiB. That needs no barrier message, and also works without workers.

**On 32 quiet cores**, together with write lists, one run reached 287 with 40,000 sessions, and 268 with 2,048. All eight workers were busy.

## Wrong guess: it is free on 8 cores

It moved work and removed none. Before, the write thread and the send thread handled sockets with time to spare; now the workers do.
Quiet, with pgbench on other cores:

| | 32 clients | 512 clients, about 2 s a run |
|---|---|---|
| Before, b79c1856 | 47, 49, 39 | 105, 100, 88 |
| Worker connections and write lists; 3 workers; polling gateways | 46, 45, 42 | 81, 71, 63 |
| That, without the send thread and polling WAL threads | 46, 52, 46 | 92, 90, 85 |
| That, with worker rounds of up to 400 µs instead of 100 (chosen) | 52, 51, 48 | 104, 96, 79 |
| The third row, sealing no frame while one is unacknowledged | 51, 56, 46 | 91, 96, 74 |
| Both | 52, 53, 44 | 96, 105, 71 |
| The third row, with 4 workers and rounds of 1 ms | 47, 50, 37 | 91, 92, 55 |

The host was slower in the third pass. Waiting for the acknowledgement adds nothing to longer rounds, and would cost a round trip between machines.
It was a five-line condition in the seal timer. With the old default of 2 workers, another machine gave 58, 72, 75 against 92, 107, 104 before.
From 16 cores on, the send thread stays: single runs without it gave 243 and 286, against the 287 and 268 above.

A third machine compared further variants with the chosen one. None is better.

| | 32 clients | 256 clients, about 5 s a run |
|---|---|---|
| Chosen, with 3 gateway threads | 57, 54, 48 | 92, 97, 98 |
| Workers block | 48, 44, 45 | 101, 95, 84 |
| 4 workers that block | 50, 48, 45 | 94, 94, 87 |
| Polling stops after interruptions of 100 µs instead of 700 | 55, 51, 46 | 105, 96, 88 |
| 2 gateway threads | 57, 48, 55 | 101, 85, 91 |
| 2 gateway threads and 4 workers | 41, 41, 50 | 88, 73, 79 |

A local cluster's gateways used to block below 16 cores. Polling changed single runs with 1, 8, 32 and 256 clients from 1.8, 14, 42 and 74 to 6.1, 25, 53 and 96.

## Fewer messages

These four were measured only together, and with the followers' workers:

- Records for which nothing waits share the next urgent frame, within 1 ms. A write needed two frames before.
- A client's sessions prefer one worker, while the workers stay balanced.
- A worker sends the reply to a commit with the permit of its publication.
- The write thread no longer asks a busy worker for its oldest snapshot.

| busy | before | after |
|---|---|---|
| 1 session: cost; wake-ups of the standby for a statement | 459, 559; 2.1, 2.3 | 356, 494; 1.7, 1.8 |
| 32 sessions: cost | 146, 127 | 133, 109 |
| 256 sessions: cost | 71, 67 | 61, 71 |

Later, followers prefetched only the changed parts of a session, which has 3,336 bytes; prefetching and measuring all of it were 32% of their workers.
Event loops prefetch the next connection, and one-byte integers are decoded inline. The gain of these three was not measured.

## TLS

A handshake took about 2 ms of its event loop, because the machine's OpenSSL configuration prefers P-384, for which OpenSSL 3.0 has only generic code.
The choice of groups is the operator's, so handshakes now run in jobs, one at a time for each loop. The effect on other sessions was not measured.
With 2,000 sessions, OpenSSL is 25% of a gateway and the kernel 57%. No other library was tried.

## What limits the cost now

Busy, with 1,024 sessions, a statement costs 60: workers 22, gateways 20, standby 7, write thread 5, spare 5, disk threads 2. The estimated floor is 19.

- 85% of a gateway is the kernel, mostly `send`, which on loopback includes the delivery and the wake-up of the application.
- A worker's profile is flat: no function has over 5%, and the kernel 12%.
- With few clients, a read still passes six times between threads or processes, and a write eight times.

The drop of 11% that was reported after the redesign of the statement attempt was not isolated. Its functions are under 1% of a worker.
