# Notifications, commit outcomes and prepared locks filled every disk

**Found by** an independent tester (a model).

**How it showed.** Each of three loads made all nodes exit with ENOSPC, and a node without a free block did not start again:
`NOTIFY` without a listener, short connections that drew a sequence value beside a 4 MB result, and prepared transactions that only held
row locks. An autocommit write whose result exceeded 64 MiB failed with 54000.

**Causes.** The disk check exempted every system tree but the catalog, and prepared locks are in no tree. Nothing erased a delivered
batch of notifications. Each commit stored its whole reply for 10 to 20 minutes.

**Fix.**

- `find_refused_level` checks every system tree, and lists the exemptions that DROP, TRUNCATE and a commit need: erasures, decisions,
  outcomes of up to 256 bytes, and small growth of a catalog entry.
- `NotificationCleaner` asks the workers for their listeners' positions, and erases the batches before the lowest. It keeps no state,
  so a takeover needs nothing. An `UNLISTEN` that can still be rolled back counts as a listener.
- A reply that is too large, or would take the space of rows, is stored as an 08007 that says that the request has committed.
- `PREPARE TRANSACTION` checks the disk for each chunk of its locks.
- The next WAL file gets 2 MiB also on a low disk, which a start frees.

| option, not built | why not |
|---|---|
| Bound the ring by bytes | One large transaction would end every listener's session |
| Listeners register their positions on the write thread | It needs hooks in LISTEN, its rollback and the adoption of sessions |
| Refuse a commit whose reply has no space | `DELETE ... RETURNING` could not free a full disk |

The first version wrote the short outcome inside the `catch` block. With a small buffer pool that write suspends, which aborted the primary.

**Cost.** While notifications are stored, the primary visits all sessions once a second, or once in 250 µs for each session if that
is longer. This was not measured. A listener that reads nothing can still make writes fail with 53100, until its session ends.

Short outcomes were at first never refused, so connections that only called `nextval` could use up the reserve. Below half of it, a session's first
outcome is now refused if its transaction has changed no entry.

**What remains.** The outcome of a `TRUNCATE` or of other DDL that needs no space is never refused. A node that another program has left no space at all starts once;
it cannot write a checkpoint.

**Tests.** `tests/fault/test_system_tree_space.py`.
