# A restore of etcd revived a deleted pair

**Found by** an independent tester (a model).

**How it showed.** A pair was deleted, and its emptied nodes formed a new pair of the same name. After a restore of etcd, the directory
had both, so no gateway that started served the name.

**Cause.** Only the voters' files remember a deletion, and nothing removed an entry whose nodes run another pair.

**Fix.** A primary erases the entry of another pair that has its name or lists its node, if every data node of that entry answers
without that pair's data. It does not mark the pair as deleted, which would stop any node that still runs it. Such a node publishes the
entry again, so a wrong erasure costs nothing.

**What remains.** If a node of the deleted pair never answers, the operator deletes the entry by its id.

**Test.** `test_restored_etcd_does_not_revive_a_deleted_pair`.
