# A detached replica kept applying the source's commits

**Found by** an independent tester (a model).

**How it showed.** A DELETE at the source, 10 s after `site detach`, emptied the copy.

**Cause.** The record was checked only when a stream was opened.

**Fix.** A node whose record has no site closes those streams, and the command waits until the nodes have that record.

**Test.** `test_detached_replica_receives_no_later_commit`.
