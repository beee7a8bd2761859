# One failure during a rename left the pair without a primary, and a reused name ended nodes

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** If a member died during `pair rename`, the other waited for it without end. If a deleted pair's name was reused at once, its nodes exited.
`holdfast status` reported the new name as in sync while the nodes still ran under the old one.

**Cause.** The record moves at once, but nodes read the directory only every 10 s. They then restart their replicas, and a restarted member waits for its
partner because its disk may be old. Until then they read whatever record has the old key.

**Fix.** A node reads the directory as soon as its record disappears, and ignores a record with another data id (`node/pair_record_store.h`). It remembers
the incarnation that the rename ended. If the record still names that one, its disk is current, so after 4 s without its partner it writes the record of an
only member. The commands count a node only under the name that it reports.

**Cost.** With a failure, the first commit came 6.4 s after it in one run.

**Tests.** `tests/fault/test_pair_names.py`.
