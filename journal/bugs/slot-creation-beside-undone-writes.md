# The creation of a slot crashed the primary beside a transaction with only undone writes

**Found by** an independent tester (a model).

**How it showed.** A serializable transaction rolled back its only write to a savepoint, and another session created a slot. The primary got SIGSEGV. A subscriber repeated the creation, and so ended every data node.

**Cause.** The creation waits for earlier writers, and read the transaction of each. A session with only reserved write sets counts as a writer, and has no transaction.

**Fix.** Such a session is skipped, because none of its changes will be streamed. If it holds the lock of a published table, the creation still waits for it, as for a transaction that has yet to write.
The other two callers of `list_writing_sessions()` handle such sessions.

**Tests.** `test_creation_beside_only_undone_writes` and `test_creation_does_not_wait_for_its_own_undone_writes`.

A first write that a takeover restarts has the same state, and then inherits the older transaction id. The reader follows write sets and not that id, so the slot streams it completely: `test_first_write_that_a_takeover_restarts_is_streamed`.
