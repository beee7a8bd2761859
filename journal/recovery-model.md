# Model check of the recovery rules

## Problem

A breadth-first explorer, which is not part of this repository, had checked the commit and fencing protocols. Its recovery was
one atomic step that needed the start position. The only member's relaxed rule (damaged-data.md) and the rules of old-disks.md
had been checked only by the simulator.

## What was added

- Catch-up one record at a time, and truncation, between nodes of which none is primary.
- The relaxed rule, repair from a peer, and following the log of a node with corrupt pages.
- Catch-up from a spare, and an advance of the start position that may land after a crash.
- One old record that a restarted node may act on at any time.
- Two disk faults. A commit may then be lost only in the recovery of both members, if it is beyond the record's position and
  no node has it. A refused commit may never appear.

## Results

All runs have one transaction. In the directed runs only the primary crashes, nobody takes over, and the spare stops after the
first epoch, which makes six epochs feasible.

| nodes | epochs | crashes | faults | states | result |
|---|---|---|---|---|---|
| 2 | 5 | 3 | An empty, old or corrupt disk; advances | 16,241,424 | pass |
| 2 | 5 | 3 | An empty disk; an old record | 25,772,675 | pass |
| 2 | 5 | 3 | Two empty or corrupt disks | 7,179,722 | pass |
| 2 | 4 | 2 | Two old disks; advances | 4,883,757 | pass |
| 3 | 3 | 2 | Two old disks; advances | 72,109,001 | pass |
| 3, directed | 6 | 2 | An empty or corrupt disk; an old record | 8,877,035 | pass |
| 3 | 3 | 3 | An empty or corrupt disk; an old record | 51,184,744 | pass |
| 3 | 4 | 2 | An empty disk; an old record | 123,521,135 | pass, without the count of copies |

| rule removed | result |
|---|---|
| The only member's log reaches the published LSN | An acknowledged commit is lost |
| Members catch up from a spare | An acknowledged commit is lost |
| A recovery fails if the start position has passed its log | An acknowledged commit is lost |
| The only member ignores a record older than its log | It truncates an acknowledged commit, which is left in one log |
| The relaxed log ends in the start position's epoch | No counterexample at these bounds |
| A repair's source has synced the commits | No counterexample at these bounds |

The last two rules stay. The first seems to need two transactions, and the second the loss of a third log.

## What it found

No schedule broke the rules as modelled. Writing the model exposed one difference from the code: a corrupt only member chose a
source for its repair before it had opened its own log, so it could not recognize an old record. It now opens the log first.

Two invariants were wrong at first:

- The model ended only the sessions that the recovered log knew, which the relaxed rule no longer requires. A recovery ends all.
- It checked commits only on a serving primary, and so passed without the rule against old records, whose bug the simulator had
  already shown. Another node repaired the damage before anybody served. It now counts the durable copies of each acknowledged
  commit in every state: two, less the disk faults since.

Forced promotion, restore, checkpoints and liveness are not modelled.
