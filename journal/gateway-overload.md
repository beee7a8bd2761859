# An overloaded or restarting gateway

Every time here is from a single run on a 32-core machine with a load average of 30 to 65 from other work, so only large
differences mean anything. `bench/gateway-overload` repeats the runs with bookings.

## Logins

A loop iteration handled every ready socket, and timers waited until all had been polled. With 15,000 TLS handshakes
pending, heartbeats were so late that the primary dropped the gateway and rolled back its transactions.

| option | result |
|---|---|
| Limit concurrent logins by pausing `accept` | Not built. Connections that send nothing would hold the slots until `startup_timeout`. |
| Login threads that pass each socket on | Not built. They compete for the same cores, and need their own connections to every pair. |
| **A nested epoll set with a budget of 300 µs an iteration** | Chosen. |

| | before | after |
|---|---|---|
| 15,000 handshakes at once: open transactions lost, of 30 | 30 | 0 |
| The same: longest `SELECT 1` | 15.4 s | 0.1 s |

Beside 40,000 TLS and SCRAM logins through three gateways, bookings had no error and a longest stall of 97 and 100 ms in two runs.

A timeline later showed the worst stall at the end, when all of those sessions closed: a TLS alert, `SSL_free` and `close` take about
50 µs a socket. The hangup of an idle session now moves its socket to the background set. With 24,000 at once, the stall fell from
315 and 321 ms to 60 ms. A session in a transaction keeps its priority, because others may wait for its locks.

## Memory

A request existed up to four times: as input, as the copy for resending, encoded, and as output to the node. A limit that only
refuses would fail requests that could simply wait. A queue alone can deadlock: an admitted request waits for a row lock,
whose holder waits for admission. And the size of a reply is unknown until it arrives. So there are two mechanisms:

- Requests over 512 KiB queue for admission, 16 MiB or one request at a time. An admission lapses after 1 s.
- All buffers over 32 KiB count toward `memory_limit`. Above it the *oldest* holder is closed, because a connection that
  reads its output keeps emptying its buffer, and the one that happens to grow last is usually innocent.

| 50 parameters of 30 MB | gateway's peak | bookings: median, p90, longest |
|---|---|---|
| Before | 4,055 MiB | Not measured: `holdfast bench` had no TLS |
| Admission | 188 MiB | 12 ms, 639 ms, 1.5 s |
| Also a pause as long as each request took, if others wait | 214 MiB | 1.9 ms, 309 ms, 2.2 s |

I expected admission to remove the stall. A profile showed that the primary needs about 300 ms for one such request, over half
of it in copies and their page faults, so back-to-back requests left it no time. The pause doubles the time of the 50 requests.
[large-values.md](large-values.md) removed the remaining stall.

## Restarts

SIGTERM closed the listeners, so a service manager that waits for the exit refused connections for the whole drain.

| option | result |
|---|---|
| A systemd socket unit | It repeats the address outside the configuration file, and logins wait for the whole drain. |
| Fork a child that drains, and exit | The gateway has threads, and the service would leave processes behind. |
| **Serve new connections during the drain, and pass the listeners on** | Chosen. A running successor gets them through `SO_REUSEPORT` and a renamed Unix socket, and the next process of a service through systemd's descriptor store. |

Closing one listener of an `SO_REUSEPORT` group resets its queued connections, so it first drops SYNs for 25 ms. A login in that
window waits 1 s for its retransmission. One accepting thread replaced the listener of each thread, since a Unix socket cannot be shared that way.
The store's protocol was first written by hand, and now uses libsystemd. Its test imitates the service manager.
