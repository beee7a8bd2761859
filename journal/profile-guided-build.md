# The profile-guided build

The engine thread's profile is flat: half of it is a tail of about a thousand small functions, which no
local change improves. Link-time optimization alone had gained nothing in `bench/saturate` (35.5, 32.8
and 28.7 thousand statements/s against 30.1, 34.7 and 36.2). A first trial with a profile and LTO took
`engine_benchmark` from 15.3–18.8 us a statement (median 17.3) to 12.5–17.8 (median 14.2). Remapping the
text segment onto huge pages gave 13.8–19.8, which is noise.

All figures below are from an otherwise idle virtual machine with 32 AMD EPYC vCPUs.

## On a cluster

Commit 42f8d90, plain and `scripts/build` alternately. A pair, a spare and three gateways ran on 8 cores
with data in `/dev/shm`: 500 services, 128 clients, 5 s runs. No transaction failed. The training includes
the booking mix, on 40 services, so the first two rows measure trained work.

| Thousand statements/s | Plain | Profile and LTO | Median |
| --- | --- | --- | --- |
| Booking mix, prepared | 55.1, 64.9, 61.7, 66.7 | 72.4, 73.8, 73.4, 70.7 | +15% |
| Booking mix, simple protocol | 53.9, 59.4, 63.5, 69.5 | 69.9, 74.1, 77.9, 74.9 | +21% |
| sysbench `oltp_read_write`, untrained | 53.0, 54.0, 55.9, 58.5 | 53.3, 59.2, 58.6, 58.7 | +7%; the ranges overlap |

| Untrained query, ms | Plain | Profile and LTO |
| --- | --- | --- |
| `stddev` and `bool_or` by group | 420, 357, 357, 362 | 471, 351, 311, 307 |
| `EXCEPT` | 167, 144, 147, 150 | 248, 142, 144, 141 |
| Regular expression and `md5` | 283, 277, 283, 290 | 291, 282, 280, 284 |
| Recursive `WITH` | 74, 76, 74, 76 | 130, 75, 77, 102 |
| `to_char` and numeric division | 548, 544, 537, 550 | 695, 686, 677, 687 |

The last row disproved the assumption that `-fprofile-partial-training` compiles untrained code exactly
as the plain build does. `perf` shows `string_view::substr`, `operator==` and a string constructor as calls
from `to_char`, where the plain build inlines them. The training has since gained one statement with
common scalar functions, including `to_char`. On a busy machine, that query then took 397–578 ms, against
521–824 before and 550–646 for the plain build. Other untrained functions can still lose as much; inliner
parameters were not tried.

## Each flag

`engine_benchmark DIRECTORY 500 10000 20000 4`, us a statement over the first two rounds, six runs. The
variants ran at the same time on cores that rotated. Differences under 5% are noise.

| Variant | Median | Range | Text, MiB |
| --- | --- | --- | --- |
| Plain `-O2` | 11.6 | 11.0–12.5 | 4.3 |
| Profile without LTO | 11.0 | 10.7–11.7 | 4.3 |
| Profile and LTO | 10.9 | 9.8–11.9 | 3.4 |
| Profile, LTO, `hot-bb-count-ws-permille=999` | 10.9 | 9.9–11.7 | 3.4 |
| Profile, LTO, `hot-bb-count-ws-permille=1000` (chosen) | 10.3 | 9.8–11.0 | 3.6 |
| Profile, LTO, `-no-pie` | 10.7 | 10.3–11.1 | 3.3 |
| Profile, LTO, static jemalloc | 10.9 | 10.1–11.7 | 4.1 |
| Profile, LTO, static libstdc++ | 11.0 | 10.0–11.2 | 5.1 |

A second series had six rounds and eight runs, beside the cluster measurement:

| Variant without a profile | Median | Range |
| --- | --- | --- |
| GCC 12 `-O2` | 13.2 | 12.3–15.8 |
| GCC 12 `-O3` | 13.5 | 12.4–15.8 |
| clang 19 `-O2` | 14.5 | 12.9–15.8 |

The program therefore stays position-independent and dynamically linked, which keeps address
randomization and Debian's security updates. Sized deallocation was already in effect: the program
imports jemalloc's sized `operator delete`. `-fprofile-use` already orders functions. A series for that
ordering by itself, `-fno-plt` and clang with a profile exceeded its build timeout, so these are unmeasured.

## Design

- A checked-in profile would be outdated by every change of control flow, so each build trains itself.
- The training uses a real cluster, because `engine_benchmark` has no gateway, standby or network.
- The takeover pauses the primary, because a killed process writes no counters.
- Counters are atomic, because several threads share inline functions.
- The build takes 216 s against 91 s for the plain one, so the demo and CI do not make it. They keep it
  if its fingerprint matches the sources; otherwise a test run would silently replace it.
- LTO reported one ODR violation: GCC 12 names the fields of an inline coroutine's frame differently in
  each translation unit. `HttpStream::start_tls` moved to a source file.

## Inline copies

With a profile, GCC expanded copies of variable size inline: 1,368 `rep movs` against 124 in the plain program. `std::string::append` then
led the write thread's profile. These are busy times at half of the peak on separate machines, three runs each in rotating order:

| commit fc0a065 | each worker, % | write thread, % |
|---|---|---|
| Plain | 37, 36, 37 | 59, 58, 57 |
| With a profile | 43, 39, 42 | 60, 58, 59 |
| Also with `-mstringop-strategy=libcall` | 36, 37, 36 | 57, 57, 57 |

The last build had its own training run, so the flag's effect is not isolated. With session workers, the profile gained nothing in this setting.

## Build times and untrained code

| Step | What it does | Seconds on 32 cores |
|---|---|---|
| Instrumented build | Compiles with `-fprofile-generate` | 113 |
| Training run | Starts a pair, a spare and a gateway on free loopback ports from 22000, runs the workload, and removes the cluster | 22 |
| Final build | Compiles with the profile and `-flto` | 53 |

Code that the training does not execute gets less inlining: the worst measured case took 26% longer than in the plain build.
