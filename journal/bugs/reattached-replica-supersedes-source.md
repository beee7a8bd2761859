# Attaching a detached replica again left two replicas

**Found by** an independent tester (a model).

**How it showed.** After a forced promotion, a switchover back and `site detach`, `pair create --replica-of` succeeded, and the serving source became a replica within a second.

**Cause.** A detachment discards the source's `source_epoch`, and the attachment started it at the pair's epoch. The replica kept the much higher one of its forced promotion, which superseded the source.

**Fix.** The attachment starts above the replica's `source_epoch`.

**Test.** `test_reattached_replica_does_not_supersede_its_source`.
