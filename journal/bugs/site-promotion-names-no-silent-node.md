# `site promote` did not name a silent node that could have more commits

**Found by** an independent tester (a model), twice.

**How it showed.** The replica node with the longest log was down. The command reported the log of the other nodes as the pair's, so a promotion lost commits that had arrived, without a warning.

**Cause.** The report covered only the nodes that answered.

**Fix.** The command names each data node that does not answer, with and without `--force`. It cannot know that node's log, and still promotes with a quorum.

**Test.** `test_promotion_names_a_silent_node`.
