# The event loop and the disk hand-off

## Problem

Every statement crosses the event loops of a gateway, a primary and a standby, and every commit waits
for two disks. Failure detection adds an ordering requirement: when a process resumes after a pause, it
must read the heartbeats that arrived meanwhile before its timeouts fire, or it declares a healthy peer
dead. A gateway holds tens of thousands of idle sockets, which must not each hold a read buffer.

All figures are from one 32-core Firecracker VM (ext4 on virtio) with other builds running.

## Sockets

Two sockets of one thread passed a 100-byte message back and forth 600,000 times; three alternating runs.

| option | µs per message | buffer per idle socket |
|---|---|---|
| Boost.Asio 1.81, `async_read_some` | 6.33, 7.36, 8.15 | yes |
| Boost.Asio 1.81, `async_wait` and then `recv` | 6.25, 6.38, 6.46 | no |
| Level-triggered epoll (`SystemEventLoop`) | 6.11, 6.16, 6.99 | no |

The first plan was Asio. It needs one more system call per message in either form: a speculative `recv`
that fails with EAGAIN, or an `epoll_ctl` that rearms the edge-triggered descriptor. The guess that this
would cost much was wrong: the difference from `async_wait` is within the noise, because the loopback
`send` dominates.

epoll was chosen for its ordering. Asio does not promise to handle ready input before an expired timer,
and has no end-of-iteration point at which to coalesce writes. `SystemEventLoop` expires a timer only
against a time that it read before polling every descriptor. That costs one more `epoll_wait` when a
timer ends an idle wait. Timers have the 1 ms resolution of `epoll_wait`.

HTTP (etcd and the status endpoint) is not on the statement path, and uses Asio and Beast on separate
threads.

## Disk

Blocking calls run on threads that start on demand, with separate pools for reads and writes. Medians
of 2,000 operations on one 4 KiB block of a preallocated file with `O_DIRECT`; three runs.

| operation | µs |
|---|---|
| Hand-off alone (`fstat`): two thread wake-ups | 84 to 96 |
| `write_at` and then `sync_data`: two hand-offs | 440 to 468 |
| `write_and_sync_at`: one hand-off | 273 to 300 |
| `pwrite` and `fdatasync` on the calling thread: the limit | 177 to 189 |

A wake-up of an idle virtual CPU costs about 45 µs, so `File::write_and_sync_at` exists for the WAL.
Calling the disk on the engine thread would stop statements and heartbeats during every sync. io_uring
was not tried; busy-polling.md covers polling.
