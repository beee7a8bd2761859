# Switchover

## Problem

A planned role change must stall nothing for over 100 ms, COMMIT included. The first handover ended the primary's incarnation,
so the old primary rebuilt its state from its checkpoint and WAL and needed an image round. Without a spare, commits waited for
all of that: 0.3 to 0.6 s with 48 MiB of data, and the cache was lost.

## Options

| option | outcome |
|---|---|
| End the incarnation, as before | Fast only with a spare, which then becomes the standby although it may sit on a shared machine. |
| Wait until no request runs, then demote | Not built. A lock waiter may wait for seconds, so there is no such moment at peak. |
| One compare-and-swap from (P, S) to (S, P) | Not built. It saves one write to etcd and one sync, about 5 ms, but is a new transition with its own rule for pending commits. |
| **Demote in place; then the ordinary takeover and admission** | Chosen. Fencing and the commit protocol are unchanged. The takeover [now names](bugs/only-member-window.md) the old primary. |

## Demotion

A follower's state at a frame is by design all that a new primary needs, so the primary seals a frame and drops what is not
mirrored: tasks, timers, queued requests, snapshot pins, and the pointers from lock waiters to their tasks.

Cancelling the tasks is not enough. `StatementScope` writes `currval` and advisory lock counts into the session while it unwinds,
and the reply buffer holds output that no follower got. A session with a request in progress is therefore rebuilt from its own
image, taken before the cancellation. Idle sessions stay in place, which is why 15,000 sessions cost little more than 625.
The frame is sealed before the cancellation, because sealing computes the purge horizon from the snapshots that the tasks hold.

Every transcript runs with a switchover after each statement, and the engine's transcripts also with switchovers at random
frames. Both compare the nodes' digests.

## When the standby does not take over

The primary can reach etcd while the standby cannot. A demoted primary that only waited would then stop a healthy pair. So it
takes the role back after 1 s with the compare-and-swap of an eviction, which races with the standby's as it does after any cut.

## A gateway that reaches only the standby

| option | outcome |
|---|---|
| Hand over if the standby hears any client that the primary does not | Flaps forever when two gateways have each lost another member. |
| Relay requests through the standby | Covers that case too, but adds a second route to the statement path and to the fencing argument. Not built. |
| **Hand over if the standby hears strictly more clients** | Chosen. The primary's count rises with each handover, so a fixed set of cuts ends in a fixed primary. |

The tie remains [unless the spare hears more clients](bugs/gateways-tie.md): those sessions wait for their link.

At first the difference had to last only `failure_timeout`. Two fault tests then met a needless handover when a
gateway's partition healed: its connection attempts time out after 1 s, so it can reach the standby a second before the
primary. Waiting 1.5 s in every case failed the simulator's 1 s bound for a real cut, so the primary
now waits that long only if its own count did not fall. One of those handovers also lost a cancel that had
arrived before its request, because only the primary knew its time; that time is now mirrored.

## Signals

With SIGTERM as the graceful signal, `cluster stop` would have waited for open transactions and for handovers that cannot succeed
once etcd is down. It sends SIGINT instead, as PostgreSQL's fast shutdown does.

## Versions

A negotiated version would cover messages, but frames are written once for all followers and for the WAL. So each process
announces what it writes and checks what it can read, and a change takes two rolling restarts.

## Measurements

docs/failover.md has the table. At 1,000 statements/s the command reported 10 to 32 ms over 30 switchovers. In one of them the
takeover took 7 ms and the admission 4 ms. At 20,000 statements/s the machine was too busy to separate a switchover from
scheduling delay: the command reported 18 to 395 ms, and runs without any switchover stalled as long. That rate needs a repeat on
idle cores.

## Stalls on a shared machine

These are the longest statements, COMMIT included, in runs of `holdfast bench --think-time 100ms` with 10 switchovers each. All
processes shared 20 cores with other jobs, at a load average of 65 to 85. No run had an abort, a refusal or a wrong answer.

| sessions | statements/s | longest statement |
|---|---|---|
| 625, one pair's share of the peak | 1,000 | 24, 38 and 39 ms |
| 15,000 | 5,000 | 44 ms |
| 2,000 | 20,000 | 199, 321 and 428 ms; alternate runs without a switchover had 322, 377 and 1,084 ms |
