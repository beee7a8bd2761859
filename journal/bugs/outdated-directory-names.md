# After a restore of etcd, a name served a deleted or another database, or the nodes exited

**Found by** three independent testers of the operator's tools (models).

**How it showed.** After a snapshot from before `pair delete`, the deleted database served under the name again. After one from before a swap of names, each
name served the other's rows. After a plain rename, a regrouping, or a move of nodes between pairs, nodes exited with "belongs to pair".

**Cause.** Only etcd knew the order of names. The name in a checkpoint had to be the pair's present or a former one, which refused correct data and
accepted a later name as a former one.

**Fix.** The data id alone decides whether data fits a pair. Each node stores its pair's name, the time at which it got it and how often the name had been
released, and marks a deletion (`fleet/name_claim.h`). A node whose claim is later than the directory renames the outdated holder to `NAME_outdated1`,
gives its own pair the later name, or retires from a pair with other data. Each step is one compare-and-swap, and none touches data. Without a record,
`promote` refuses data with another name.

**Rejected.** Times alone: a disk from another fleet, or a skewed clock, could take a name from a healthy pair. Counts alone: they start again when etcd
loses its data. A claim needs both. Refusing to serve instead of renaming would have left a swap to be undone by hand.

**Failed attempt.** One pass over the three steps lost a race in a swap: another node renamed this node's pair between two steps, and the node then stored
the temporary name. The steps now repeat until the directory is unchanged.

**Limits.** A deletion leaves no trace on nodes that were down, so the deleted pair serves until a node with a later claim starts. No rule can prevent that: those
nodes' disks and etcd are then exactly as after a power failure at the time of the snapshot, from which the pair must resume. Refusing to delete a pair without a running
node would leave no way to remove one whose machines are lost. `test_pair_that_was_deleted_while_down_does_not_get_its_name_back` is expected to fail. Renames by earlier
releases have no time, and are not repeated. The first version also renamed healthy pairs: see [name-claims-rename-healthy-pairs.md](name-claims-rename-healthy-pairs.md).

**Cost.** A file `name` in each data directory. `name_time` replaces `former_names` in the directory; earlier directories are read unchanged.

**Tests.** `tests/fault/test_outdated_directory.py`, and the regrouping tests of `test_pair_names.py`.
