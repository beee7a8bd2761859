# Long steps, crashing requests and the memory budget

## Problem

Heartbeats come from the engine thread, so a step of over 250 ms looked like death. The new primary
ran the same request and was replaced in turn. Announcing values of 4 MiB or more (fencing.md) had
fixed large parameters only. Running 30 kinds of large statement showed the rest: an 8 MiB `IN` list
caused 28 epoch changes, a 2 MiB `OR` chain 12, `upper()` of 60 MB 2. Two aggregates over 2 million
rows, a statement of one line, kept the pair changing roles until the measurement ended after 12 s.

## Measurements

A second session runs `SELECT 1` every millisecond; its longest wait is the stall. Both builds ran
alternately, three times each, on a 32-core virtual machine with a load average of 60 to 90. The
same statement's stall varied by up to a factor of three, so small differences mean nothing.

| statement | stall before, ms | epoch changes | stall after, ms | epoch changes |
|---|---|---|---|---|
| INSERT of a 16 MiB parameter | 299, 499, 611 | 0 | 225, 285, 313 | 0 |
| INSERT of a 60 MiB parameter | 2258, 2310, 2566 | 0 | 489, 813, 945 | 0 |
| 10 MiB multi-row INSERT | 923, 1723, 1911 | 0, 2, 2 | 154, 179, 205 | 0 |
| 16 MiB `jsonb` parameter | 319, 430, 552 | 0 | 73, 94, 107 | 0 |
| `replace()` of 60 MB | 856, 867, 1056 | 2 each | 80, 84, 91 | 0 |
| `md5()` of 6 MB in 100 rows | 799, 2044, 2308 | 2 each | 7, 25, 33 | 0 |
| 2 MiB `OR` chain | 1075, 1122, 1371 | 4, 12, 14 | 272, 299, 301 | 0 |
| `array_agg` and `jsonb_agg`, 2 million rows | never finished | 46 to 50 | 223, 266, 342 | 0 |

Each change by itself, from single runs in the order in which they were made:

| change | effect |
|---|---|
| Watchdog notices | No epoch change in any statement; stalls unchanged (10 MiB INSERT 799 ms, 60 MiB value 3183 ms) |
| Parsing in a background job | 10 MiB INSERT 799 to 461 ms; 8 MiB `IN` list 876 to 318 ms; 4 MiB script 1470 to 66 ms |
| Functions of large strings in a background job | `replace()` 643 to 124 ms; `upper()` 389 to 133 ms |
| Yields in the `IN` list binder and the plan finalizer, reuse of large blocks, and no reallocation of a large socket buffer (not measured apart) | `IN` list 318 to 95 ms; 10 MiB INSERT 461 to 179 ms; 60 MiB value 2059 to 813 ms |

## Liveness

Shortening steps cannot be the guarantee: every new function is another loop, and a page fault on
this machine has no useful upper bound. fencing.md rejected a heartbeat thread because it would
vouch for a stuck engine. The watchdog vouches only while the loop's thread gains CPU time within
one iteration, and for at most 10 s of it; then the node aborts and names the request. SIGSTOP and
a blocked thread are detected as before. The price is that an endless loop takes 10 s to fail over
instead of 250 ms, but formerly it would then have stopped the standby too.

Ending the notices after 2 s was considered, and not built. The next primary would repeat the step, so a step of 4 s would delay every request for over 6 s.

## A stall that stops the watchdog too

Under TSan on a loaded machine, a 10 MiB INSERT caused about 100 epochs. On an idle one the test
passed in 32 s. Pinned to two cores beside five busy loops, it had a takeover every 21 to 31 s.

Sampling `/proc/PID/task/*/wchan` every 30 ms showed the engine thread running throughout, and the
watchdog in a futex wait for 570 ms, from 230 ms before the takeover. The guess of `mmap_lock` was
wrong: the stacks showed the watchdog in `__tsan::SlotLock`, and the engine in `__tsan::DoReset`,
which stops every thread while it remaps the shadow memory. Its duration grows with the heap. To
its peers that process is paused, so the takeover is right. The fault is the loop: the next primary
ran the same statement, built the same heap and paused again. Any pause that a statement causes
would do the same.

| option | verdict |
|---|---|
| Keep the watchdog out of the sanitizer's runtime | Fixes the test, not the loop |
| A watchdog process | Survives this pause but not a throttled or swapping machine, and its notices would race with the closure of the connection |
| The watchdog reports that it woke late, and peers raise their timeout for a while | Slows later takeovers for every statement, and loops if the statement outlasts that while |
| Double the timeout without limit while a repeated statement runs | `pg_sleep` through ten pauses would make it minutes |
| Count the takeovers for silence in the mirrored step; wait longer for each; fail after four (chosen) | Bounded, and costs a byte in the progress record |

The objection to counting under "Naming the request" is met by skipping steps that wait for a lock
or a commit, and takeovers for a known death or a switchover. The longest wait, 7 times
`failure_timeout`, stays under the 3 s bound. A follower suspends its running clock rather than
raising one timeout, because its idle connections, which carry the notices, would close after 500 ms.
It does so only once the primary is silent; a notice in every tick would have stopped the detection
of a stalled disk for as long as the statement ran.

A request that stalls a primary before any frame holds it is resent as a new one and is not counted.

## Naming the request

Notices use the status connection between peers. The standby learns of a death from the refusal
that follows the closure of that same connection, so TCP orders the notice before the takeover. A
datagram or a second connection would race with it. One thread owns those sockets (`tls.md`), which keeps a notice out of
the middle of a message. The label is a hash of the session token and the sequence number, so it
also matches a request that the standby never saw and that the gateway resends.

Counting how often a request was inherited needs no handler, and would cover the OOM killer. It was
rejected because it blames every lock waiter that lives through two takeovers.

An unexpected exception aborts instead of failing only its statement, because it may have
interrupted a change to a tree or to the stream. A refused request may have a commit record pending,
so only steps that parse, plan or execute fail. For the same reason the commit steps no longer parse
the script again to count its statements.

## Background jobs

A job owns its input, so a cancelled task abandons it instead of waiting. `Value` has a non-atomic
reference count. Copying arguments for the job would cost a stall of its own, and atomic counts
everywhere would tax short strings, so only payloads of 256 KiB or more count atomically. Lists stay
on the engine thread, because their elements can be shared with a cached plan. In the simulator a
job runs in the next loop iteration.

`yield_if_due` read the clock every 32 calls, which is a second if each call follows 6 MB of `md5`.
After a yield it now starts at every call and doubles the interval.

## Memory

The first guess was that huge pages would remove the cost of fresh memory. With
`glibc.malloc.hugetlb=1` storing 60 MiB stalled 378 ms instead of 1869, but returning it stalled
3419 ms instead of 1888. Keeping freed blocks (`M_MMAP_MAX` 0) is used instead. It raised the peak
resident size after the 60 MiB value from 0.7 GB to 0.9 or 1.0 GB.

The budget is accounted explicitly. Asking the allocator or the kernel would see more, but is not
deterministic, and the resident size does not fall when a statement ends. Sessions are charged by
the encoded size of what is mirrored, so a new primary starts with the right total. Constant folding
stops at 16 KiB, because a cached plan for `repeat('x', 60000000)` kept its result uncharged.

A token is charged 400 bytes. The 8 MiB `IN` list (1.2 million tokens, charged 0.5 GB) peaked at
875 MB resident. Charging that much would refuse a 10 MB INSERT of short numbers at the default.

## What still stalls

- A large value was copied and mirrored whole, until [large-values.md](large-values.md).
- The planner's passes over a long `AND` or `OR` chain (508 ms for 2 MiB of `AND`, one run).
- Results of aggregates, functions of large arrays, stable functions such as `concat`, and the
  output of a large array. `repeat()` of 60 MB takes one step of about 130 ms.
- One regular expression match on a text under 256 KiB, which only the limit of 2^27 steps bounds.

## Many long statements

All yielded tasks once shared one queue. Under TSan, where most of 256 concurrent statements exceed a slice, a
primary's last checkpoint was about 110 s old against an interval of 30 s, and its rejoin took too long for the next
failure, so commits were refused. That cause is inferred from the logs, but the arithmetic holds for any build: N long
statements left a checkpoint or an image round one slice in N + 1. Requests and other tasks now have a queue each,
and take turns.

## Functions of large values

Single runs on a loaded machine. Adding two numerics of 32,000 digits took 19 ms with Boost's `cpp_int`, and takes 3 ms with GMP;
a sum of 200,000 numerics of 26 digits went from 0.32 to 0.40 s. Comparisons now read the digits without converting them. The key
of a `jsonb` value rescanned each container at every level, which stalled a node for 9 s on 11 MB nested 250 deep; it now takes two
passes, which run in a background job for sorting, grouping, joins and comparisons (203 to 12 ms).

## Delays of other sessions on a shared machine

| statement | longest delay of another session, three runs |
|---|---|
| INSERT of a 16 MiB parameter | 225 to 313 ms |
| INSERT of a 60 MiB parameter | 489 to 945 ms |
| 10 MiB multi-row INSERT | 154 to 205 ms |
| 16 MiB `jsonb` parameter | 73 to 107 ms |
| `replace()` of a computed 60 MB string | 80 to 91 ms |
| 2 MiB chain of `OR` | 272 to 301 ms |
| `array_agg` and `jsonb_agg` of 2 million rows | 223 to 342 ms |

The other session ran `SELECT 1` every millisecond. The three nodes of `holdfast cluster start`
shared a 32-core virtual machine with other work (load average 60 to 90). The delay is mostly page
faults, whose cost depends on the host.
