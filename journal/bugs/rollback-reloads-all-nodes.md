# On low disks, one ROLLBACK made all nodes reload their data, and every session ended

**Found by** an independent tester of histories (a model). The [fix of the checkpoints' space](checkpoint-space.md) caused it.

**How it showed.** An UPDATE of 100 MB stayed open through a rolling restart. Another program then left 40 MB on each disk, and the
client rolled back. All three nodes replayed their WAL again within 50 ms, and another session's COMMIT got 57P02.

**Cause.** The reload is meant for a transaction that a recovery rolls back, when the pair has hardly any sessions. It took every
write set that the node had replayed, however much later that was rolled back. The members have equal disks, so they reloaded together.

**Fix.** When a node first has the sessions, the replayed write sets that are still open are excluded for good. The primary checked
their undo against the disk space, so only another program can leave too little for their rollback. Writes then get 53100 until
space is freed, and the sessions continue.

**Cost.** One pass over the open write sets for each start of a node.

**Test.** `test_rollback_on_low_disks_keeps_sessions_after_a_rolling_restart` in `tests/fault/test_disk_space.py`.
