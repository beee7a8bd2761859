# `site promote` chose a node with a deposed history, and lost the commits that had arrived

**Found by** an independent tester (a model).

**How it showed.** A site was promoted, overruled, and became the replica while one node was down. After the source's loss, that node returned and was promoted. A node that had kept the data of a drill won
likewise, never copied the source's data, and made a switchover wait forever.

**Cause.** Logs were ranked by epoch, and a promotion that has lost can have the higher epochs.

**Fix.** Once the record shows that the other site has won, a log is deposed if it ends in the pair's own lineage above the other site's epoch, or more than a lineage's distance above that. Such a log ranks last, serves no
other node, and is replaced by a copy. Raising the source's epoch instead would need a change of roles at the source, and would not cover a node that it has never heard of.

**Cost.** After a forced promotion within the source, the replica follows again only once its record shows that, which needs its quorum.

**Test.** `test_returning_node_with_a_deposed_history_is_not_promoted`, `test_node_with_the_data_of_a_drill_copies_the_source`.
