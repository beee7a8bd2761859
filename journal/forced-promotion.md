# Forced promotion

## Who acts

| option | outcome |
|---|---|
| A request that makes a node promote itself | Not built. It is a second way to become primary, and a node that is repeating a write to etcd would never run it. |
| **The command writes a record that names the node as the only member** | Chosen. The node runs the ordinary recovery after a restart, and the command's compare-and-swap fails if the pair has acted since it looked. |

## Commit records at the end of the log

The promoted log may end in commit records whose fate it does not show. Publishing all of them could revive a commit that an
absent primary voided and refused. Voiding all of them loses acknowledged commits after an ordinary power loss, because the
publication record is not synced before the reply. So they are published where the record proves that no epoch voided them, or,
without a record, where every node's log is present. Otherwise they are voided, which the stated loss covers.

## Revisions after etcd has lost its data

A new etcd starts its revisions again, so a node that was paused with revision 5 could overwrite a forced record that also has
revision 5. This was found by reading, not by a test. The compare-and-swap now compares the value too. Epochs have the same
problem, so the forced epoch jumps by a billion.

## What it cannot fence

A primary and a standby that reach neither etcd nor any process that knows of the promotion keep committing (fencing.md). The
command therefore refuses while any node hears a primary, and tells the operator to stop the rest.

## Keeping the old history

Keeping only the truncated WAL entries would be smaller, but nothing could read them without the pages before them. A superseded
node keeps its whole directory under a prefix instead, and a scratch cluster can query it.

## Fenced members that return

A rebooted member waited for the other data nodes only if the pair had a spare, only for nodes with a vote, and not under the record of its own promotion. Each
exception let a powered-off member return beside arbiters that had missed a promotion: an only member served old reads, and two members committed after a node that an
earlier promotion had fenced was promoted itself. Any data node can be promoted alone, so no set of arbiters can rule a promotion out. Members that have all rebooted now wait
for every data node that may have data, or for `confirm-recovery`.
