# What the bug fixes cost together

Many of the [bug fixes](README.md#bugs) add work to the statement path: Parse and `nextval` take locks, a READ COMMITTED write mirrors its snapshot, row locks
look for markers, and allocations are counted. They were measured together, not one by one.

Plain builds of c5539ba and of ecf1f56 ran alternately on an otherwise idle virtual machine with 32 AMD EPYC cores: a local cluster with a 1 GB pool, 200 services, and
`holdfast bench --sessions 256 --warmup 3s --duration 12s`.

| thousand statements/s | run 1 | run 2 | run 3 |
|---|--:|--:|--:|
| c5539ba | 196 | 173 | 199 |
| ecf1f56 | 222 | 203 | 162 |

No statement failed. The runs vary by more than the versions differ, so this shows no cost, and cannot exclude one of up to about 20%. The booking mix is
serializable and prepared, so it omits the costs of Parse and of READ COMMITTED.

## The later corrections

With 400 services and 512 sessions for 8 s, 09d7538 reached 202, 222 and 182 thousand statements/s, and ae3f4c7 reached 212, 194 and 180, in alternation.

The same load ran for 10 s on 7477e8a and on d53b7d9, which checks for interrupts in each function call: 161, 160 and 214 against 160, 216 and 167 thousand statements/s.
A scan of 3 million rows with five arithmetic calls for each took 449, 442 and 434 ms against 473, 466 and 461 ms (medians of three), which is 6% more.

### A regression at the peak that was none

In `bench/peak --duration-s 54 --fault kill pause cut`, which uses TLS, a plain build of ae3f4c7 twice fell behind, with stalls of 6.6 and 8.0 s, while c5539ba and 09d7538 each ran once
and stalled for at most 1 s. I took that for a regression, and listed suspects. Later 09d7538 fell behind too, by 3.2 s, and the profiles of its main thread and of ae3f4c7's were alike.

Then c5539ba and 7477e8a, which has the source of ae3f4c7, ran alternately on a virtual machine that ran nothing else. Its host measured how long the 32 virtual CPUs waited for real ones:

| commit | wait for the host's CPUs, summed | statements/s | median of BEGIN | longest stall |
|---|--:|--:|--:|--:|
| c5539ba | 209 s | 40,480 | 11 s | 22.7 s |
| 7477e8a | 165 s | 39,646 | 12 s | 23.4 s |
| c5539ba | 81 s | 45,161 | 8.5 s | 17.2 s |
| 7477e8a | 46 s | 49,332 | 7.9 s | 12.0 s |
| c5539ba | 1 s | 58,817 | 3.8 ms | 1.39 s |
| 7477e8a | 2 s | 59,721 | 2.7 ms | 0.58 s |

The rate follows the host, and not the commit. With TLS the primary's main thread has little headroom at the peak, so the offered load exceeds it as soon as the host withholds CPU time.
No run had an abort, a refusal or a wrong answer. My mistake was to compare single runs on a machine whose speed I had not measured.

## The fixes after 0.3.0

Plain builds of 38efb546 and 497692f2 ran alternately on a virtual machine with 32 AMD EPYC cores that ran nothing else. The first three loads are
`holdfast bench --sessions 256 --warmup 2s` with 200 services; the last is `bench/journeys commit --rounds 1`. Each cell has three runs.

| | 38efb546 | 497692f2 |
|---|---|---|
| Wait for the host's CPUs, s | 0.2; 0.6; 65 | 0.3; 33; 64 |
| One pair for 10 s, thousand statements/s | 265; 249; 225 | 271; 244; 168 |
| Two pairs, `--journeys 20 --rate 10000` for 6 s: median COMMIT of a journey, ms | 1.15; 0.90; 2.11 | 0.82; 0.88; 2.24 |
| Two pairs, `--journeys 100` for 8 s, thousand statements/s | 126; 125; 60 | 133; 75; 71 |
| Median COMMIT on one pair, ms | 0.66; 0.71; 0.94 | 0.80; 0.89; 0.98 |
| on two pairs | 1.91; 1.98; 2.48 | 2.46; 2.88; 3.16 |
| on four pairs | 2.32; 2.40; 3.08 | 3.25; 3.90; 4.46 |

No statement failed. In the last load, a COMMIT across pairs takes 0.55 to 1.5 ms longer, because it now waits until every pair has released its locks.
The host disturbed three of the six runs, so they show no cost in throughput, and exclude none.

## The commit ledger, replayed snapshots and parameters' domains

Plain builds of 9d83aa21 and 99d74400 ran alternately on the same kind of machine. The first two loads are `holdfast bench --sessions 256 --warmup 2s --duration 8s`, one after the other on 200 services;
the last is `bench/journeys commit --rounds 1`. Each cell has three runs.

| | 9d83aa21 | 99d74400 |
|---|---|---|
| Wait for the host's CPUs, s | 0.8; 0.4; 1.5 | 0.7; 0.9; 6.2 |
| SERIALIZABLE, thousand statements/s | 226; 244; 226 | 246; 228; 211 |
| READ COMMITTED, thousand statements/s | 26.6; 28.0; 25.8 | 30.8; 25.4; 24.2 |
| Median COMMIT on one pair, ms | 0.95; 0.89; 0.94 | 0.87; 0.89; 0.97 |
| on two pairs | 2.98; 2.75; 3.10 | 2.87; 2.85; 3.36 |
| on four pairs | 4.19; 3.69; 4.38 | 3.94; 3.84; 4.68 |

No statement failed. The runs vary by more than the versions differ, so they show no cost. They do not cover a `nextval` without a commit, holders of advisory locks, or routines.
In both versions, READ COMMITTED bookings ran at about a ninth of the serializable rate. It already did in 0.3.0. In three alternating runs of 5 s on an idle machine, with READ COMMITTED before and after SERIALIZABLE,
single seconds had 20 to 31 thousand statements/s at 38efb546 and 14 to 29 thousand at f1500b82, against 221 to 246 and 219 to 264 thousand. The cause has not been profiled.

A holder of session advisory locks in a distributed database now depends on the first pair. With that pair's replies dropped, its UPDATE on another pair no longer succeeds; at 9d83aa21 it did, and the later COMMIT got 40P02.
An independent tester's script for a falsely successful COMMIT needs that UPDATE to succeed, and so stops before its check.

## Restarted routines' locks, sequence bounds and paced change streams

Plain builds of f1500b82 and c4d178e9 ran alternately on the same kind of machine: `holdfast bench --sessions 256 --warmup 1s --duration 6s` on 200 services, and `bench/journeys commit --rounds 1`.

| | f1500b82 | c4d178e9 |
|---|---|---|
| Wait for the host's CPUs, s | 0.3; 24; 20 | 1.0; 17; 44 |
| Thousand statements/s | 216; 155; 188 | 249; 174; 103 |
| Median COMMIT on one pair, ms | 0.98; 1.12; 1.03 | 1.37; 0.99; 0.92 |
| on two pairs | 3.36; 4.01; 3.64 | 5.00; 3.44; 3.01 |
| on four pairs | 4.68; 5.25; 4.86 | 6.81; 4.75; 4.17 |

The host disturbed four of the six runs, so they show no cost, and exclude none. These costs are known only from the code:

- Each commit across pairs takes one more lock, for concurrent index builds, and each call of another pair carries the query's text.
- A distributed `nextval` waits for a commit on every other pair once for each 4,096 values, or each eighth of those so far.
- Outside SERIALIZABLE, a statement that calls a volatile routine starts a lock group. An index with routines in its keys and its predicate has twice the entries.
- `SKIP LOCKED` across pairs can run its statement twice, and waits for a branch in doubt. A subscriber that is far behind slows writers.

## Fenced abandonment and ordered constraint checks

The same commands ran with f1500b82 and 71d606bf, which also has the fixes of the previous section. No run waited over 1.2 s for the host's CPUs.

| | f1500b82 | 71d606bf |
|---|---|---|
| Thousand statements/s | 250; 226; 228 | 211; 241; 221 |
| Median COMMIT on one pair, ms | 0.82; 0.89; 0.93 | 0.90; 0.90; 0.90 |
| on two pairs | 2.61; 2.87; 2.96 | 2.83; 2.98; 3.03 |
| on four pairs | 3.43; 3.81; 4.05 | 3.83; 4.01; 4.22 |

The medians are 3% lower for the rate, and 4% and 5% higher for commits across pairs, but the ranges overlap. In the slowest run, commits took up to 107 ms for about a second; the cause is unknown.
These costs are known only from the code or from single tests:

- While the first pair is silent, another pair's takeover holds commits for about 1 s more.
- A write to a table with a `BEFORE` row trigger calls stable functions for each row. A deferrable key in a table with triggers searches its index twice for each possible conflict.
- `ALTER SEQUENCE` waits for an announcement of each pair. A subscription reads its partitions' definitions in each transaction.

## Ordered actions across pairs, and refused commits of abandoned pairs

The same commands ran with 20b2a0e6 and 7369a57d. No run waited over 4 s for the host's CPUs.

| | 20b2a0e6 | 7369a57d |
|---|---|---|
| Thousand statements/s | 204; 226; 244 | 217; 249; 231 |
| Median COMMIT on one pair, ms | 0.93; 0.97; 0.88 | 0.92; 0.87; 0.86 |
| on two pairs | 3.29; 3.26; 2.95 | 3.06; 2.88; 2.81 |
| on four pairs | 4.53; 4.58; 4.05 | 4.25; 3.88; 3.68 |

They show no cost. In the last run of 7369a57d, single commits took up to 184 ms; the cause is unknown. Later fixes are not in it, and these costs are known only from the code or from single runs:

- A commit across pairs reads the list of abandoned pairs, and a reply that commits writes has one more directive.
- A distributed foreign key action sends a marker for each trigger event. A million rows with a row trigger took 1.5 to 1.7 times as long as at 38efb546, on a loaded machine.
- A write without a shard key whose routines may change a setting takes the sum of the pairs' times.
- An unknown database name is refused 0.3 s later, and after 10 s without etcd. Members that were stopped in order can need `confirm-recovery` after a reboot.
