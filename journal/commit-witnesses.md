# Witnesses of commits

## Problem

Recovery trusted the etcd record and the members' logs, and both can go back in time. Each test in `test_witnesses.py` fails on
the first release. With a restored etcd, two replaced members resumed with 1 of 2 rows while the nodes with the other row
advised emptying their directories. With two old disks the pair resumed although a gateway or a late spare knew better.

## One rule

A published position is in every later log. So whoever has seen one can prove a loss, and the nodes apply one check to all
sources: peers' logs, gateways and retired nodes. A forced promotion cancels the evidence of earlier epochs.

| question | options | choice |
|---|---|---|
| Who compares? | The gateway compares the primary's position with its own, or the node checks the gateway's against its epoch history. | The node. A primary that resumed on old disks has a later epoch, and soon a higher LSN, so it never looks older. |
| When does a gateway learn the position? | In heartbeats, or ahead of replies. | Ahead of replies: heartbeats miss the last 100 ms. It costs one message of about 20 bytes for each publication and connection with a reply. Clients opt in, so older ones work. |
| What does a late witness do? | Keep its files and complain, or stop the primary. | Stop it. It is selling seats that are sold. The cost is that any holder of the cluster secret can stop a pair. |
| Does a recovery wait for every node? | Yes, or 1 s. | 1 s. Otherwise one dead node in the pool blocks every pair after a power loss. |
| How does a log know what it published? | A new field in the WAL, or decoding the publication records while opening it. | Decoding, which changes no format. |

The position is now recorded every second, which makes etcd's auto-compaction necessary. With answers slower than
`store_timeout` it stopped advancing: each write landed or failed unanswered, so the node never learned the new revision. These
writes now have their own timeout.

## The only member's last commit

The record named the last commit by LSN alone, and took its epoch from the start position, which every restart moves. A former
member then no longer matched. The record now has the epoch too.

That exposed a hazard, found by reading. A takeover publishes up to the last flush marker, which may lie between a voided commit
record and the epoch start that voided it. A log that ends before that epoch start would then revive the commit. Markers from
before the current epoch are now ignored.

## Telling a restart from a namesake

| option | outcome |
|---|---|
| A random id in a file | Not built. A copy of the directory has it too, and an emptied directory always needs an operator. |
| **Ids of what the old process held exclusively: its locked directory and its bound address** | Chosen. Holding either proves that the process has ended. |

A block-level clone under the same `machine` name still passes as the original.

## The end of the log without a current record

After a crash the last commits are in both logs without their publication records. A promotion published them only if every node
answered, but a restored directory lists nodes that are long gone. Each node now keeps a copy of the record, and the last two
members suffice, because only they could have voided those commits.

The first version chose the log by published positions alone. A primary that a witness had stopped lost its unsynced publication
record, and its one new commit was overlooked in 1 of 8 seeds. It now syncs first, and commits that only a witness knows to be
published count too.

## Repeated epochs

A restored etcd issues epoch numbers again. The first guess was that this hardly matters, because the lost epoch and the new one
would also have to start at the same LSN. But both continue the same log, so they often do: in 3 of 8 seeds of
`RecoveryOnARestoredEtcdDoesNotRepeatALostEpoch`, a returning spare followed a primary with other rows.

| option | outcome |
|---|---|
| A random id for each epoch | Not built. It changes the WAL, the checkpoint and the backup format. |
| An epoch from the wall clock | Not built. Safety would depend on clocks. |
| **A recovery skips a random number of epochs, up to 100,000** | Chosen. A restored record leads to a new epoch only through a recovery or a forced promotion. |

Epochs therefore increase, but not always by one. A collision remains possible in about one of 100,000 such restores for each
lost epoch, and only if every witness is silent during the recovery.
