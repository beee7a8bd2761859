# An independent check of the promises

The simulator and the fault tests were written with the source open, so they can share its
assumptions. `tests/independent` is a model-written second opinion from the requirements, the README
and `docs/` alone. Its README maps each promise to a check.

## Method

| question | choice | rejected |
|---|---|---|
| How to see the order of versions | Every row is a list of unique elements, so one read reveals its history, and a repeated execution is a duplicate element | Registers: the order of writes would have to be searched |
| Phantoms | A key without a row counts as a read of the empty list, and the keys are new every second | Fixed keys: rows are inserted only in the first moments of a run |
| Fencing | A client that sends every request to every node and believes the first reply of any epoch | A session pinned to the old primary: it may have only one unanswered request, so it falls silent before the takeover |
| Arrival order of waiters | The reply to a later request on the same connection proves the arrival | Sleeping between waiters: a stall reorders them legitimately |
| The 3 s bound | Applied to every request that cannot wait for a lock | All requests: a lock wait has no bound |

The session protocol client worked on its first run, from `docs/session-protocol.md` alone. Isolation
levels, lock retention and queue order had no page at first. When they got one, three checks became
stricter: locks after `ROLLBACK TO`, snapshot readers never wait, and 08006 is a definite rollback.

## Findings

1. **`ROLLBACK TO` unlocked the key of a successful insert.** The insert had told the client that the
   key was absent. Another transaction could then insert it, and the first one saw both states and
   committed. Reads, updates, deletes and failed inserts kept their locks; 3 of 13 statement forms did
   not. It needs no fault, and first showed as one cycle among 137,584 commits.
2. **A takeover during the lock holder's COMMIT shuffled the lock queue.** It first showed once among
   1,015 waiters that were queued in a takeover, because the workload's holder was idle nearly all the
   time. With a queue that never idles, 3 and 6 queues were shuffled in two runs of 17 takeovers.
3. The README said that a cluster runs on one machine, although `trusted_networks` exists.

## Mistakes in the check itself

- It first counted a lock as held until the client's ROLLBACK, although an error had already aborted
  the transaction: 115 false reports.
- Stalls of up to 2.3 s, at times without a fault and on all transports of one process, grew with the
  length of the run. Full garbage collections of the recorded history are now disabled.
- The checker stopped at the first dependency cycle, so that a known fault would have hidden others.
- Fault intervals taken from the schedule instead of the measured times were 0.5 s early, and gave 632
  false reports of unmirrored commits.

## Figures

"Separate" means five virtual machines with a round trip of about 3 ms: three nodes with 2 cores, etcd
with 1, and the gateway and load with 4. "Local" is a 32-core machine with other load on it. The
load is limited by its Python clients, so these are no throughput figures.

| run | faults | requests | commits | takeovers | longest stall | refusals | violations |
|---|---|---|---|---|---|---|---|
| Local, 200 s | 40, of all five kinds | 386,450 | 137,584 | 22 | 1.1 s | 396, at 5.001 to 5.016 s | Finding 1 |
| Separate, 365 s | 39: see below | 957,930 | 359,980 | 31 | 2.4 s, with the collections | None | Findings 1 and 2 |
| Separate, 125 s | Power loss of all nodes 5 times, once with etcd; all nodes cut from each other twice; etcd down for 8 s | 362,531 | 142,378 | 2 | 0.1 s outside the outages | 88, at 5.003 to 5.062 s | Findings 1 and 2 |

The 39 faults were a 4 s pause, a power loss, and 4 s partitions of a node: from all others and from
the gateway alone (both ways, and each single direction), from everything but the gateway, from etcd
alone, and from one other node (both ways, and each direction). Each was applied to every node or link.
In that run, 108,899 requests were also sent to an old primary, and the fencing check passed.

### After the fix

Commit e670b52 fixed findings 1 and 2. The two local runs that had first shown them were repeated with
their seeds and durations, with the stricter checks, and so was each kind of fault on separate machines.

| run | faults | requests | commits | takeovers | waiters queued in a takeover | longest stall | refusals | violations |
|---|---|---|---|---|---|---|---|---|
| Local, `--seed 2 --duration 200` | 41, of all five kinds | 486,974 | 173,040 | 22 | 925 | 0.35 s | 479, at 5.001 to 5.028 s | None |
| Local, `--seed 3 --duration 70 --faults kill` | 27 | 192,693 | 69,532 | 18 | 705 | 0.12 s | None | None |
| Separate, 195 s | 13 partitions, a pause, a power loss of the primary and two of all nodes | 760,866 | 284,799 | 13 | 838 | 0.78 s | 87, at 5.002 to 5.005 s | None |

## At the peak, and with large values

Commit 075fbf8 ran without profile guidance. No run lost a commit, gave a wrong answer or broke a safety promise, and the checks detected all 18
corruptions of their records.

| load | faults | result |
|---|---|---|
| The peak for 370 s: 60,005 statements/s, 1,541,324 commits | 23, with 15 takeovers | No abort, refusal or error. The longest stall was 2.98 s, about 5 s after a takeover, while a node rejoined |
| The same for 320 s, with simulators on all cores | As above | 4 of 99,514 recorded requests took 3.04 to 3.18 s during rejoins, and an empty node was not ready after 60 s |
| 1,424 requests of 1 to 20 MB | 32 | Small statements took at most 1.03 s. Those over 10 MB took up to 6.3 s during faults and rejoins, and 0.69 s between them |

A further 60 s run with large values used commit 01b184e, a 16 MB buffer pool, and simulators on 16 of 32 cores. It found no safety violation,
but 523 requests took over 3 s, small ones included, and the longest took 7.38 s. The two that I looked at ran while a node with an old disk
rejoined, without any role change. Its catch-up from the WAL started 47 times in 16 s.

The catch-up of a follower was not paced, and all three nodes shared one disk.

### After the catch-up was paced

The scripts of those runs were not kept, so these repeat them from the description above. Commit 587bc63 ran the check's load and faults of one node at a time,
with a 16 MB buffer pool and 16 simulators. Four more sessions wrote and read values of 1 to 20 MB, with pauses of up to 0.6 s. Every third fault was a return to an old disk.
Other work also ran on the 32 cores, at a load average of 28 to 35.

| run of 60 s, with 12 faults | commits | longest stall of the check's requests | catch-ups from the WAL | large requests | over 3 s | longest |
|---|---|---|---|---|---|---|
| 1 | 115,762 | 0.32 s | 8 | 152 | 17 | 4.87 s |
| 2 | 101,293 | 0.41 s | 7 | 131 | 17 | 5.12 s |
| 3 | 105,060 | 1.59 s | 6 | 152 | 21 | 5.03 s |

All 15 checks passed in each, so small requests no longer stall beside large ones. **The large requests themselves still take over 3 s**, and also do without a fault.
Four such writers share 30 to 40 MB/s. I suspected the pacing of fragments, whose view of the standby's progress is late, but counters showed 0.6 s of such waits in 12 s.
A tmpfs changed nothing. The profile is led by the kernel's clearing of fresh pages, which is slow in these virtual machines; that is a likely cause and no proven one.
On an idle machine, in three alternating runs without faults, c5539ba reached 50, 42 and 41 MB/s and 09d7538 reached 39, 30 and 31. So the corrections cost such writers a quarter of their rate.

The same commit ran the peak for 90 s beside other work, with two rounds of a 4 s pause of the primary and a kill of its successor 20 s later. It had no abort, refusal or error
in 395,282 commits, where c5539ba had refused about 20,000, and each killed node was back in 7 s. But the pair was saturated, because [the peak leaves little headroom](cost-of-corrections.md#a-regression-at-the-peak-that-was-none): new transactions waited 1.4 s at the median, and up to 4.9 s.
Statements of open transactions took at most 1.05 s, apart from lock waits. **The bound of 3 s does not hold for a saturated primary.**

## Features together

One run of 30 s on 08d34a78 combined prepared transactions, bulk writes and triggers with an archive, a subscriber and a replica, under nine kinds of fault.
No answer was wrong, and all three copies equalled the source. But a killed node could not start again: it reported a prepared transaction with an invalid holder id.

The code has a matching defect. A checkpoint stores the replication slots before the prepared transactions, and its reader expected them afterwards. Either
feature works alone. I first suspected the restoration of pending commits, because I had taken the failure for one of WAL replay.
