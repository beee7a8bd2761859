# A directory that the nodes can rebuild

## Problem

The directory, the record's key, the handshake and the gateways' routes all named a pair by its name. A rename moved an etcd key. After a restore of
etcd, the nodes repaired names by comparing wall-clock times and counts of released names. Ten bugs came from that, and one stayed open: a pair that was
deleted while its nodes were down served again. With the record on the pair's voters, etcd no longer had to be the authority for anything.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| A pair's id | Drawn by `pair create`. A migrated pair takes its data id, which every node can compute. | The data id itself. Undoing a deletion would then revive an id, and a deletion could not be final. |
| Who owns the list of a pair's nodes | The record. The directory copies it, and the later record wins. | The directory as desired state. A restored etcd would make primaries replace working nodes. |
| Taking a node from the pool | A reservation in the directory, which the node cancels after 10 s | None. After the loss of a zone, every primary would choose the same node. |
| Deletion without a quorum | A record that supersedes every lineage, in etcd and on the voters that answer; exit status 1 | Refusing: the name of a pair whose machines are destroyed could never be reused. Reporting success: a restore of etcd can undo it. |
| A rename | Restarts the replicas | Changing the name in place. Workers hold views of it, and the sessions must end anyway. |
| The new directory | A new key, which nodes fill by registering | Converting the old key. That would need every pair's data id at once, and stop 0.2.0's nodes of other pairs from restarting. |
| Ports of local arbiters | etcd's two ports on 127.0.0.2 and following | Ports after the pool's. An upgraded cluster could collide with its neighbour. |
| etcd's client | Blocking, with a timeout that doubles up to 8 s, and jitter | The former one, which matched late answers to repeated requests so that a takeover survived a slow etcd. No takeover waits for it now. |

## What failed

- **Votes in a subdirectory.** Five tests, and so probably operators' scripts, empty a data directory by unlinking its entries. The disk fault injector
  also missed the votes, so a stalled disk still voted. They are now files beside the data, written by a second set of threads.
- **"The newer registration keeps the name."** Clones that registered while the members were cut off from etcd made the serving members exit after the
  heal. Now the process with the later epoch, then a role, then the sessions keeps it.
- **Migrating at the first start of any node.** One upgraded spare, as after an automatic restart, swapped the record and so stopped two serving members of
  0.2.0. The swap now waits while a node of the pair answers with an earlier release.
- **Only the standby confirms a backup's primary.** A switchover then reported no primary when the command could not reach the standby. A majority of the voters now suffices too.
- **Reading the replica's status after its exit** gave no log, so etcd missed the last commit of an orderly stop. The log is taken at the signal.
- **Simulating a reboot by deleting the tmpfs.** The kernel's boot id stayed, so the bound address proved that the member had ended, and the test of the
  hardware UUID passed clones as originals. The tests now also replace the boot id.
- **Counting a node without a zone as being in a free one.** When a fleet restarted with zones, primaries moved their arbiters to nodes that had not registered theirs yet.
  etcd then stopped, and a pair was left with three voters in one zone. Such a node now ranks like a second voter in a zone, and each new arbiter confirms its machine and zone.
