# A backup that was restored into a retired node could not become a pair

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a restore into the emptied directory of a stopped, retired node, `pair create` said that the node holds the data of its former pair.

**Cause.** A node with any files keeps its former pair in the fleet directory, and this one had never run with an empty directory.

**Fix.** A retired node that has read its data, and finds it newly restored and not that of its former pair, removes that pair from its entry. That happens within about 1 s of its start,
which was too late for the tester's script, so `pair create` makes the same correction. A former pair that needs a node just then can still take it.

**Test.** `test_backup_is_restored_into_a_retired_node`.
