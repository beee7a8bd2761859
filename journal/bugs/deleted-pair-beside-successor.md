# Open: a deleted pair cannot be promoted while another pair has its name

**Found by** an independent tester of the operator's tools (a model).

**How it shows.** A restored pair has replaced a deleted one. The operator groups the old nodes under another name, to read the commits after the backup. `promote` asks for a rename to the name that is taken.

**Cause.** Without a record, only the name in the data shows whether the operator has grouped the right nodes.

**Why it is not fixed.** No fix was attempted. Skipping the check when the name is taken would also skip it when a node of one pair is grouped into another after a loss of etcd, which is the mistake that it catches.
Nothing is lost: a copy of the directory opens in a scratch cluster.

**Test.** `test_deleted_pair_is_promoted_beside_its_successor` is expected to fail.
