# SKIP LOCKED in a sale opening

## Problem

With 16,000 buyers, `bench/sale-opening` saturated the write thread for 7 s. About half of its samples in that time were in scans, locks and versions.
For each held seat, a buyer resolved the committed version from the holder's undo, evaluated the filter, and searched the lock index three times.
A scan of 780 held seats outlasted its first time slice, and yielded tasks share a third of a saturated thread, so those scans waited for seconds.

## Options

| Option | Result |
|---|---|
| **Walk along the sorted key locks beside the leaf, and pass over held keys** | Chosen: `HeldKeyProbe` |
| Let a worker find the candidates | Not built. Workers cannot read the lock table, and a seat is locked before it is written |
| Remember the end of the last run of held rows | Not built. Every rollback in the run invalidates it, and 40% of the buyers abandon their seat |

The probe only skips what the lock request would refuse. So it is off for a filter that is volatile or has a subquery, and at `READ COMMITTED`
once a commit follows the snapshot, because the row may have moved (`skip_locked.txt`). It ignores a holder that waits, which may wait for this
transaction's insert; no test reaches that case. Backward scans and secondary indexes do not use it.

## Measurements

Built with `-O1`, alternately, on a 32-core machine with a load average of 35 to 45.

`bench/sale-opening --duration-s 6 --rate 1000 --services 20`, in ms. No run had an abort, a refusal, an error or a wrong answer.

| | Before | After |
|---|---|---|
| Ordinary bookings, p99 of the worst second | 1,098, 1,589, 1,073 | 112, 9, 545 |
| All statements of the buyers, p99 | 3,424, 4,325, 3,277 | 134, 8, 557 |
| `SKIP LOCKED`, median | 1,835, 2,294, 1,671 | 6, 0.5, 67 |

In a profile of the new version, the write thread's largest costs were polling and the kernel's scheduler. The spread probably comes from the
machine's other load, which an idle machine has yet to confirm.

With `--kill-after-s 1`, once at each isolation level and at a load average of 135, nothing was lost or refused. The longest stalls were 1.1 and 1.3 s.

What 780 held seats add to the median latency of one query, in µs:

| Before | After | PostgreSQL 18 |
|---|---|---|
| 632, 584, 392 | 127, 78, 58 | 1,029, 945, 1,001 |

## A wrong guess

The first test of the moved row passed without its guard, because a scanner tests keys inside a leaf only after its first entries.

## On workers

With [write lists](write-lists.md), a worker would choose the first row, be refused, and leave the scan to the write thread again. It needs to
know which rows are held, and concurrent workers must choose different ones.

| option | result |
|---|---|
| Send the candidates, and let the write thread take the first free one | Not built. The write thread would still probe every held row for every buyer. |
| Let workers read the lock index under a latch | Not built. A scan would keep the write thread from granting for microseconds. |
| One round trip for each candidate | Not built. Of k concurrent buyers one wins in each round, which makes k² requests. |
| **A lock-free table of the hashes of held keys, and a second one of the rows that lists have claimed** | Chosen. It replaced the walk along the lock index, and serves any index and direction. |

Only a request without a wait enters the first table, or the holder that has refused one, so other workloads pay nothing. A claim is not a
lock: a scan that passed one and then found no row runs again on the write thread. A worker also passes a row whose writer it does not yet see
as committed, because the key leaves the table before the worker's view shows the commit.

A queue with 256 clients that each insert one job and delete one, in two alternating runs on a busy machine:

| | transactions/s | write thread, µs a transaction | all servers |
|---|---|---|---|
| Calls | 4,586, 4,863 | 187, 168 | 454, 402 |
| Lists | 5,916, 7,009 | 134, 123 | 352, 344 |
| Lists, both tables and worker links | 12,186, 8,042 | 62, 78 | 276, 345 |

In the last row 1.7% of the lists were refused, and 26 statements of 120,000 needed a call.

Batches of 50 jobs first gained little, because nearly every statement ended in a call. A call takes rows that lists have claimed, so each refusal
caused more. Counting the reasons found three, in runs that followed each other at load averages over 100:

| with 256 clients | transactions/s | write thread, µs a transaction | workers |
|---|---|---|---|
| Calls | 85, 111 | 9,083, 7,269 | 500, 471 |
| A claim is atomic: a scan catches up with the one ahead, so both reached each free row together | 118, 129 | 5,482, 5,797 | 3,361, 2,059 |
| A taken row is skipped before anything reads it again, and a refused list is retried 16 times | 150, 153 | 1,155, 1,179 | 9,323, 7,983 |
| The tombstones of one write set are passed with one test | 344, 230, 453 | 654, 913, 557 | 5,337, 8,663, 5,254 |

Each scan still passes up to 12,800 held rows.
