# Both members restart from old disks

## Problem

Recovery of both members required only the position of the last admission, which may be weeks old. `OldDisksTest` restores both
disks from later snapshots. The pair resumed without an acknowledged commit and without an error, and the spare, which had that
commit, truncated its log to follow.

## Catching up from a spare

Both members now copy the longest log that ends in the epoch of their shared stream. A spare may have commit records that were
never acknowledged, but none that was refused: a refusal follows a void, a void follows a new record, and a new record fails the
recovery's compare-and-swap. A spare that restarts with the members gets 1 s to answer.

The spare is used only if a member reaches the record's position. Otherwise both are known to have lost data, the spare is
asynchronous, and an operator should decide.

## Detecting the rest

| option | outcome |
|---|---|
| Gateways report the last published position to a recovering node | Not built at first; see commit-witnesses.md. It is exact to a heartbeat, but a gateway forgets it when it restarts, which is likely during an outage that is long enough to restore two disks. It also changes the session protocol. |
| A second etcd key with the position | Not built. A stale read of it would not fail the recovery's compare-and-swap. |
| A new epoch for each advance | Not built. The write would race with a takeover for the same epoch, and an unanswered one would have to be resolved before any eviction. |
| **Advance the record's start position within its epoch** | Chosen. The recovery rule is unchanged, and nothing waits for the write. |

A takeover whose write meets an advanced record repeats it at once, because a live member has every published commit. A recovery
does not repeat it if the position has passed its log. Without that check the model loses a commit (recovery-model.md).

The interval was first a minute, and is now a second (commit-witnesses.md). It was long because etcd keeps every revision unless it is told to compact, and refuses writes, and so
takeovers, at its 2 GiB quota. 64 busy pairs write 92,000 revisions a day. At an estimated 300 bytes each, a forgotten
`--auto-compaction-retention` takes over two months to matter; at one write a second it would take about a day.

The only member needs neither rule. Nothing commits without a standby, so its record names the last commit exactly.
