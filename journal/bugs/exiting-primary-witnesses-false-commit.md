# An exiting primary stored a commit in etcd that never existed

**Found by** an independent tester (a model).

**How it showed.** A primary got SIGTERM, changed the epoch, and exited as the primary. One cut link between the standby and the spare
sufficed, as did SIGTERM on all nodes at once. The pair served again, and then stopped with "without the commit at 2/30, which etcd has
seen". Only a forced promotion helped, which falsely reported lost commits.

**Cause.** `Node::store_last_commit` used the description of the log from the time of the signal, and raised its `published_lsn` to the
start position of the final record. That paired an epoch from before the signal with an LSN of a later epoch. A start position is also
no commit, if it is that of an admission.

**Fix.** A replica describes its log after it has stopped too, and the node stores the published position of that description.

**Test.** `tests/fault/test_exit_witness.py`.
