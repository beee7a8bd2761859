# Long keys in descending order made a tree too tall, and a rollback then aborted every node

**Found by** an independent tester of durability (a model).

**How it showed.** The 160th insert of descending keys with a common prefix of 2,680 bytes aborted the primary with
`level < kMaxHeight`. If a rollback caused the split instead, by restoring a larger row, both members aborted, and so did
every recovery: no table could be read again.

**Cause.** An inner node holds two such separators. Its split counted the node's 64 bytes of samples as entries, kept both
separators on the left and gave the right node none. The left node stayed full, so every split of a leaf reached the root,
and the tree gained a level for every four rows. The split for ascending keys also left an inner node without an entry.

**Fix.** Both halves of an inner node keep an entry. Each then needs two inserts for its next split, so a level takes
twice the inserts of the one below, whatever the sizes and the order of the keys. Correcting only the 64 bytes would have
left that to the sizes.

Stored trees may have 40 full levels, with a rollback in the WAL that adds one. The limit is therefore 64 levels. Such a
tree is not rebuilt: it works, and a lookup reads its 40 levels until the table is reloaded.

**Other checks** that a rollback, a purge or a replay can reach were read: entry and value sizes, the fit of split and
merged nodes, the pool's reserve of frames, and the assembly of fragments. No legal input was found that violates one.
But the 32-bit object id could wrap around to the system trees after four billion allocations. The statement that needs
one more now fails with 54000.

**Cost.** No format changes. An ascending load leaves one entry fewer in each inner node.

**Tests.** `TreeHeightTest` (30 seeds of five key orders, with erases), `DataAccessTest.RefusesAnIdAfterTheLastOne`, and
`test_tree_of_the_former_maximum_height_opens_and_grows`, which opens directories on which c5539ba aborts.
