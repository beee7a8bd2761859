# Task classes, time-bounded slices and reserve stacks

## Maintenance at saturation

A saturated primary took 49 s for a checkpoint, and over 300 s to give a restarted node its state.
Maintenance had half of the slices of *yielded* tasks, but it seldom yields: it waits for a write, an
acknowledgement or a timer, and each wake-up joined the one ready queue behind thousands of requests.
So its speed was one step per queueing delay. The half also depended on the crash label, which a
request has only during a part of its task.

| option | verdict |
|---|---|
| High priority for all maintenance | An undo cleaner or a data copy with endless ready work would starve requests |
| Virtual run time for each class | Virtual time does not advance during computation, so the simulator would test another policy |
| A queue for each class; maintenance goes first for a third of a round (chosen) | Needs only `has_used_budget`, which the simulator answers from its seed |

A request of an open transaction goes before one that would start a transaction, because the open one
holds locks. Strict priority would let busy transactions starve searches, so every 16th turn goes to a
new request. The ratio is reasoned, not measured: it exceeds the statement count of a booking, so under
overload transactions end faster than they begin.

`bench/saturated-restart --duration-s 35` ran three times with each build, alternately, on 32 cores with
a load average of 50 to 66. The builds also differ in other changes, so only the large differences count.

| | 0.1.0 | with task classes |
|---|---|---|
| Restarted spare ready after, s | 29.7, 20.2, 11.0 | 2.6, 2.2, 2.1 |
| Its share of the primary's cache then | 90%, 86%, 83% | 100% each ([readiness](warm-cache.md#readiness)) |
| Open transactions at 20 s | 2,476, 2,422, 2,448 | 169, 2,058, 1,415 |
| p99 of the fetch that waits for locks, ms | 836, 1,114, 979 | 250, 453, 401 |
| p99 of the other statements, ms | 143, 229, 179 | 465, 573, 569 |
| Statements/s | 43,213, 28,629, 36,477 | 39,473, 31,449, 31,943 |
| Aborts, refusals, errors | 0 | 0 |

The price is in the fifth row: under overload, searches and BEGIN now do nearly all of the queueing. The
rates are not comparable, because only the new build finished its three restarts during the load.

## Slices

`yield_if_due` read the clock at every 32nd call. With a regular expression of 300 ms per row, that is
10 s, after which the watchdog aborted the node.

| option | verdict |
|---|---|
| Read the clock or the time-stamp counter in every call | Comparable to the cost of a scanned row |
| Adapt the count to the time between checks | Fails when expensive rows follow cheap ones |
| A thread that sets a flag every millisecond | Wakes an idle process, and shares a cache line |
| A CPU-time timer for each loop thread, whose signal raises a thread-local threshold (chosen) | One more load per call, and no signal while the thread sleeps |

The count remains, because the timer has the resolution of the kernel's tick. A slice now lasts at
most one tick plus one call. The simulator has no such timer and stays deterministic.

## Stacks

A failed `mmap` of a stack escaped from the event loop, and the next primary restarted the same
waiters. Postponing the task is not enough: if waiters hold all stacks, the COMMIT that they wait for
never starts. Each thread now keeps 16 idle stacks. A request that runs on one of them fails with 53200
instead of waiting for a lock, so those stacks always return. Stacks also stop growing 256 MiB before
the address space limit, since otherwise the next `malloc` would fail instead.

## A bound on the queue

New transactions do nearly all of the queueing, without a limit. One that has waited for `queue_timeout` now gets 53000 instead of running. The wait counts only time in
which its worker kept starting other requests, so a pause or one long step refuses nothing.

The default is 2 s and not 1 s. 40,000 sessions that saturate a primary at 100,000 statements/s queue their new transactions, 6 of 14 statements, for about 0.9 s without any fault.
