# Fuzzing and sanitizers

Holdfast decodes network and disk input with its own code, and runs statements on fibers, which
sanitizers do not understand without annotations. All rates below were measured on a 32-core machine
at a load average of 30 to 100, so they are only comparable roughly.

## One set of targets, two drivers

libFuzzer needs clang and minutes; CI uses g++ and has seconds. So a target is a plain function, and
one mutator serves as the ctest driver and as half of libFuzzer's mutations. It replaces whole tokens
and groups in parentheses, because a byte mutation of SQL is usually a syntax error. Seeds are made by
the product's encoders; binary seed files would go stale with each format change.

| Driver | `sql_statements` | `requests` |
|---|---|---|
| Seeded mutations, g++ `-O2`, no sanitizer | 6,300 inputs/s | 330 inputs/s |
| libFuzzer with ASan and UBSan | 100 to 280 inputs/s | 11 to 18 inputs/s |

The gap is why `HOLDFAST_FUZZ_SCALE` exists: failed assertions and digest mismatches need no sanitizer.
`requests` builds a pair for each input, so that a failure replays from one file. `sql_statements`
shares a pair and rolls each input back.

Wrong guess: that ASan's fake stack for each new fiber made libFuzzer slow. A profile showed a third or
more of the time in LeakSanitizer, which libFuzzer ran after inputs that grew the shared database.
`-detect_leaks=0` removes that check and keeps the one at exit.

## Findings

- With repaired checksums, invalid superblocks and WAL headers raised `DecodeError` instead of
  `CorruptionError`, which is the error that starts a repair. Reading that code showed more of the kind:
  an unchecked manifest page size, block numbers and page ids, and a WAL reader that stepped past the
  last segment or skipped entries. Tree nodes stay trusted once their checksum matches; validating each
  one would add work to every page miss.
- "A cancelled request ends" failed once. The harness reused a call id, and the engine correctly
  ignored the second cancel request as a duplicate.
- `session_records` found within a second that a record could change a session's identity, which left a
  dangling pointer under the former token. It is now a `DecodeError`, like an image for a slot in use.
- No target found a fault in checkpoint copies, the network decoders, the value parsers or SQL.

## Sanitizers

- TSan's fiber switch is made entirely on the caller's side of `Fiber::resume`. Boost.Context enters the
  new stack during construction, in functions that never return, so the switch has to come first.
- UBSan's `vptr` check probes memory through a new pipe. With `RLIMIT_NOFILE` at 0 it reported a valid
  `EventLoop`. Running the path once beforehand would fill its cache, but that path needs the exhaustion,
  so the check is off.
- A fault test passes when a node dies, so `scripts/sanitize` checks report files as well. The tests that
  send SIGSEGV turn the sanitizer's handler off for their nodes.
- The ASan build also has libFuzzer's instrumentation. That slows its tests, and saves a third build of
  about 400 files.
- `replace` on a 60 MiB value ran for minutes under both sanitizers, and looked like a hang. The `memmem`
  interceptor checks the whole remaining text for each match. `intercept_memmem=0` makes it linear again.
- A test waited 30 s for 5,000 bookings. Under ASan, on a busy machine and at an eighth of the test's size,
  pgbench made 84 a second with no failure, so that wait was a speed target. It now allows 30 s for every 50.
- TSan reported the first use of Abseil's time zones by two workers. The library creates a mutex in a function-local static, and the
  guard's acquiring load is in uninstrumented code, so TSan sees the allocation and the lock but not their order. A program of two threads
  that only call `LoadTimeZone` gets the same report. Loading one zone before `main` removes it without a suppression.
- The unit test of stack exhaustion crashed inside TSan after it had passed. Its frames were so small that their count probably overflowed
  TSan's own call stack. With 256 more bytes a frame, it passes.
- The takeover loop under TSan is in long-steps.md.

### Five tests that failed only under a sanitizer

Each was reproduced with the programs of 4c65a43 on a busy machine. None was a fault of the product.

| test | cause and evidence | change |
|---|---|---|
| Secrets; resending a completed request | The tests' session client sent heartbeats only while it waited for an answer. Both nodes logged "no heartbeat within silence_timeout" while the test did other work. The limit is 1 s, although the protocol's page said 5 s. | A heartbeat thread. |
| Consecutive takeovers | The gateway's peak memory per quarter of 12 takeovers was 102, 106, 109 and 111 MiB under ASan, and 96, 98, 99 and 100 without the quarantine. Without a sanitizer it was 30 MiB in every quarter of 200 takeovers, so it is no leak. | A quarantine of 1 MiB and no fake stacks in this test: 65, 67, 68 and 69 MiB over 40 takeovers. That hides most uses of freed memory, so a second case keeps the defaults and bounds only the disk. |
| `bench/peak` with a kill | The load ended 3 s after the node's restart, before it had caught up, and the script rejects such a run. The first guess, that it fell behind its rate, was wrong: the rate does not affect the exit status. | The load lasts 40 s instead of 10 s under a sanitizer. |
| Booking load across cuts | The 3 s bound includes waits for other clients' locks. Under TSan the test passed on two cores. On one, a lock wait took 3.2 s although the longest stall was 0.70 s; with 3 pgbench clients instead of 32, 1.2 s and 0.73 s. | None: the test needs two cores. A second reader reverted 3 clients under a sanitizer, because TSan finds only the races that a workload causes. |

### TSan with worker connections and write lists

A TSan build of 08d34a78 reported no data race in these runs. They are a part of `scripts/sanitize thread`, which did not run whole.

| run | result |
|---|---|
| 101 tests of real clusters: workers, bookings, spilling, concurrent indexes, routines, switchover, uncached reads, prepared transactions, temporary tables, TLS, logical slots, activity views and statement statistics | 98 passed, and 2 failed as expected. `test_interrupted_build_stops_throttling[takeover]` reached its timeout of 600 s. |
| `bench/peak --short --rate-fraction 0.02 --fault kill`: 4,000 sessions, but only 120 statements/s | No error, and the data check passed |
| `common_test`, `io_test` | Passed |
| `storage_test` | Stopped after 400 s, before its end |
| `tls_test` | Both tests of `TlsCrashTest` failed, because TSan ends a process that starts a thread after a multi-threaded fork. |

### The whole suite under load

A TSan build of 20b2a0e6 ran ctest and all of pytest except the long fault cases and `tests/simulation`, in parts, at a load average of 40 to 125.

- It made two kinds of report, both about synchronization inside an uninstrumented library: OpenSSL's flag for a certificate's decoded extensions, and the reference count of a logger in libspdlog. That is by reading, and `tests/tsan_suppressions.txt` names them.
  The parts that ran with that file reported nothing. `die_after_fork=0` lets both `TlsCrashTest` cases pass.
- About 2,800 pytest cases passed, and 21 failed. Most exceeded a time bound or met an unplanned takeover. In the one that was traced, the primary was silent for 267 ms just after the event that TSan reports. The others were not traced or repeated.
- Three failures may show real weaknesses. A gateway that needs over 1 s to encode 60 MiB of session state misses its heartbeats, and reconnected without end. A stream that was slower than its writers lost its slot.
  pg-boss got its jobs in the order 1, 3, 2 beside a takeover.

ASan with UBSan ran nearly the whole suite at 4cfd9642 and de370792, and found [two](bugs/two-classes-with-one-name.md) [bugs](bugs/offset-of-null-batch.md). Eight tests failed without a report; six of them were repeated, and passed.
In `test_waiters_beyond_the_address_space_limit_fail`, ASan itself runs out of address space.
At 280c4608, `tests/distributed`, `tests/sql` and `tests/logical` ran under it again: 1,830 passed, none failed, and there was no report.
