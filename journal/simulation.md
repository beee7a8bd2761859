# Simulation

## Problem

The first version of the simulator passed 2,500 seeds of overlapping faults. That says little unless it can fail, so ten
safety rules were removed from the shipped code in turn, with 300 seeds each.

## Results

The first version had network delays of at most 0.2 ms and disk latencies of at most 2 ms. A fault then rarely falls
between two steps of a commit, and a commit that a takeover wrongly voids commits again before anybody looks. The second
version draws delays of up to 20 ms and latencies of up to 30 ms, cuts a node from its peers just before killing it, and
keeps reading the commit that was acknowledged last. A dash means not run again.

| rule removed | seeds that failed, first version | second version | check that caught it |
|---|---|---|---|
| Replies wait for the standby | 45 | - | Stale read; session lost without a recovery |
| Recovery equalizes both logs | 15 | - | Stale read |
| Sync before the compare-and-swap | 6 | - | No progress |
| Admission barrier | 4 | - | No progress |
| Publication waits for the standby's sync | 2 | 0 | Acknowledged commit lost |
| The flush marker follows the sync | 1 | 3 | Acknowledged commit not visible |
| Publication waits until the standby has the marker | 0 | 8 | Acknowledged commit not visible |
| A takeover publishes up to the marker | 0 | 16 | Acknowledged commit not visible |
| No publication during an eviction | 0 | 0 | None |
| Recovery keeps etcd's `published_lsn` | 0 | 0 | None; `transitions_test.cpp` asserts it |

A missing sync on the standby shows to clients only if both members lose power within milliseconds and the primary also
loses its disk. The simulator therefore compares the published and durable LSNs directly, which catches that removal in
263 of 300 seeds. That check also found that a deposed primary reported the role of primary with its successor's epoch until it
stepped down.

Publication during an eviction needs a standby that answers again within the compare-and-swap, and no fault aims at that
window yet.
