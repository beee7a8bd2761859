# Long lock queues

## Problem

With overlapping seat ranges `FOR UPDATE`, unrelated statements stalled for 3 s at 1,000 waiters and
for 55 s at 3,000, and a takeover with 1,500 waiters took 8 s. There were four causes:

1. Every new waiter searched for a deadlock, and scanned the whole queue for each waiter that it reached.
2. Finding a waiter's nearest predecessor scanned the queue too.
3. A new primary repeated every search.
4. A release reconsidered all of its dependents in one step, and checking whether a session holds a
   range visited everybody who shares that range.

## The deadlock search

| option | verdict |
|---|---|
| Search after a timeout, as PostgreSQL does | Every deadlock would hold its locks for that long, and each long waiter still searches. |
| Skip the search if nobody waits for the requester | Kept, but one waiting DDL statement defeats it for everybody, and so does a takeover, after which each waiter has successors. |
| A forward search that remembers scanned key ranges | Long intervals are visited again for each gap, so it is not linear. |
| A backward search on a private copy of the waiter index | Linear, but the copy costs as much for a tiny search as for a large one. |
| A backward depth-first search that moves finished waiters to a second half of the live index | Chosen. It costs what it reaches, may yield anywhere, and one pass serves all new waiters. |

Backward is the cheaper direction to make linear, because all of its queries go to the waiters, and none
to millions of held locks. A forward search of about 256 edges still runs first, so that an upgrade or a
small deadlock is decided in the request's own step. It takes at most 16 edges from one query; without
that cap, a long queue would use up the budget before the search reached the holder behind it.

The price: a request does not see its timeout or a cancel until the pass that it waits for has reached it.

## The predecessor

A waiter needs some earlier conflicting waiter, and a near one only saves work. Each node of the
interval tree caches its range of tickets, and the descent prefers the highest that qualifies.

That failed for 10,000 short ranges followed by 10,000 long ones: every subtree has an early ticket and a
far end, though no single waiter has both. A restart visited 260 nodes for each waiter. A node that wasted
a search now builds a Pareto frontier of ticket against end, which brought that to 11. Frontiers are cut to
32 points, so the logarithmic bound is measured, not proven.

Visits for each of 20,000 waiters in `lock_queue_cost_test.cpp`:

| queue | enqueue | restart | timeout of half | grant of the rest | one full search |
|---|---|---|---|---|---|
| One key | 13 | 5 | 2 | under 1 | 14 |
| Ranges of mixed lengths and modes | 21 | 11 | 5 | 12 | 22 |
| Short ranges, then long ones | 22 | 11 | 3 | 6 | 18 |

Not logarithmic: a waiter at the head of a queue is attached to any one holder, so m heads behind k
holders can take m times k reconsiderations, in bounded steps.

## Through a takeover

`bench/mass-takeover queue`, with 20,000 waiters and 20,000 `SKIP LOCKED` sessions. Three runs at a load
average of 38 to 54 on 32 cores, without an error, in ms:

| measure | runs |
|---|---|
| Longest unrelated statement while 4,000 waiters a second arrive | 20, 12, 17 |
| The same while 4,000 statements a second skip their rows | 11, 36, 14 |
| The same while all waiters are granted and commit | 12, 7, 13 |
| From the kill to the first of 20,000 simultaneous `SKIP LOCKED` replies | 71, 83, 95 |
| To the last of them | 2,056, 1,960, 2,262 |

## The uncontended path

Instructions for one acquisition and release beside 1,000 other locks, counted by callgrind:

| version | key | range |
|---|---|---|
| Before | 5,232 | 7,325 |
| With the new queues | 5,312 | 7,442 |
| And skipping the modes that a space has never used | 5,146 | 7,275 |

## Implicit locks

A writer's implicit lock used to stay implicit if any waiter would have started to wait for it. The reader
then held its range while it waited, and the writer's next request there failed with 40P01. A new edge
closes a cycle only if the writer itself waits for that waiter, so the grant is now refused only if one
bounded search cannot exclude that.

## A weak test

The first model test passed without ever suspending a background pass, because its graphs fit into one
slice. Its sessions now hold 40 unrelated locks each, and it checks that passes did overlap other changes.

## Bursts

When 10,000 waiters arrived within 130 ms, other sessions still waited 360 to 450 ms. I suspected the lock table, but a second burst
on the same node stalled them for only 35 ms. Each waiter needs a stack on its worker and one on the write thread, and each new stack
took five calls that lock the address space, from seven threads. Stacks are now mapped up to 64 at a time, and guarded with
`MADV_GUARD_INSTALL` where the kernel has it. That gave 98 ms for a read, in one run on a loaded machine whose burst took 350 ms.

An idle machine then gave 116 to 230 ms, which misses the target of 50 ms. The rest is probably the page faults of the new stacks. Keeping touched stacks for every session would take about a gigabyte at
40,000 sessions, and serving the newest request first would strand one that arrives inside the burst.
