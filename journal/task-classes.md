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
