# The fixed cost of a request

## Problem

With 256 clients, pgbench's select-only script took 10 to 15 us of the primary's user time for each
statement, and most samples were outside the SQL and storage layers. They were first accesses to
memory: 255 other requests run between two requests of a session, and evict its state from the CPU
cache. A session with 13 prepared statements also took 25 KiB on the primary; the target is 16.

## Method

`pgbench -S -M prepared -c 256`, scale 1, on a local cluster with two gateways, for 4 s. The figure
is the user time of the primary's engine thread for each statement, from `/proc`. The binaries ran
alternately. The 32 cores had a load average of 40 to 60 throughout, so one binary varies by up to a
factor of 2 between runs, and a difference under about 20% is not resolved.

Memory is the growth of the resident set over 1,000 sessions, each of which prepares the same 13
statements of about 140 bytes and executes one. It was measured once.

## Changes

Each row includes the rows above it.

| change | select-only, us | KiB a session, primary | KiB a session, followers |
|---|---|---|---|
| Before | 13.9, 14.7, 14.3 | 24.7 | 11.7 |
| Release a fiber's stack when it finishes | 8.5, 10.8, 6.1 | 12.7 | 11.7 |
| Intern prepared statements, and look them up by hash | 8.4, 10.0, 6.2 | 6.3 to 6.7 | 6.3 to 6.7 |

**Stacks.** The stack pool is LIFO so that short requests share one warm stack, but a stack went
back to the pool only when its `Task` was destroyed, and a session keeps its finished task until its
next request. Every session therefore had a stack of its own, cold in the cache and the TLB. This
was the largest cost, and the profile hid it, because the misses fell on whichever function first
reached a depth. `Fiber::create_context` at 2% was the only direct sign.

**Statements.** `StatementPool` halves a session's memory. It gains no measurable time on
select-only, which has one statement. Sharing needed one new rule: parsing a large text suspends,
so `get_statement()` must not replace a parsed statement that another session has stored meanwhile
and may be executing.

**Prefetching.** A `Session` is 2,048 bytes. The primary prefetches it, the request and the start of
the reply buffer when the task starts; the session is also prefetched before its changes are encoded
or applied. To reduce the noise, the second column is the user-space samples outside the `sql` and
`storage` namespaces divided by those inside. All runs were under `perf record`.

| variant | select-only, us | sample ratio |
|---|---|---|
| No prefetch | 15.0, 17.0, 12.7 | 4.81, 5.05, 4.95 |
| When the request arrives, and when its task starts | 13.3, 10.9, 15.1 | 4.34, 3.79, 3.92 |
| Only when its task starts (chosen) | 7.9, 9.6, 15.1 | 3.47, 3.61, 3.99 |

The prefetch at arrival added nothing measurable. It was one more `prefetch_memory()` call, in
`SessionServer::handle_request()`.

**Small costs.** GCC zero-filled a `std::optional<SqlError>` with `rep stos` at every step (1% of
the samples), the change mask was built through memory by a function that was not inlined (2%), and
a frame read the clock once for each session. Their combined effect is below the noise: the sample
ratio was 4.16, 4.30, 3.97 before and 4.15, 3.72, 4.02 after.

**Booking mix**, all changes together, 100 services, 6 s: 26.5, 37.5, 32.8 us before and 32.0, 29.4,
27.9 us after. The ranges overlap, so this shows no gain by itself.

## Not tried

| candidate | reason |
|---|---|
| Keep the unnamed portal's map nodes | An autocommit request frees them before it ends, so they come from the allocator's thread cache. Storage in the session would be cold. |
| Fewer copies of a reply | All of `memmove` is 2 to 3% of the samples, row output included. |
| Inline `check_stack_depth()` | 0.6% of the samples before the stack change, and under 0.3% after. |
| Free a `TaskState` when its task finishes | `handle_request()` is still 4% of select-only, and it reads and frees the previous, cold `TaskState`. The scheduler would need a pointer to the movable handle. |
| A smaller `Session` | Not attempted. `handle_request()` and `run_requests()`, where its misses now fall, are 9% of select-only and 2% of the booking mix. |
