# `backup` failed on a silent spare instead of trying the next node

**Found by** an independent tester (a model).

**How it showed.** It ended with a timeout after 30 s, while both members worked.

**Cause.** Only empty replies counted as a lack of progress.

**Fix.** A request that gets no reply for 15 s counts too.

**Test.** `test_backup_leaves_a_node_that_stops_answering`.
