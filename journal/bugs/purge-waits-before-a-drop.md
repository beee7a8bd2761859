# After a ROLLBACK on a low disk, DROP and TRUNCATE returned no space

**Found by** an independent tester of histories (a model).

**How it showed.** Beside an open UPDATE of 100 MB, another program left 40 MB free. After a ROLLBACK and a DROP of another table,
writes failed with 53100 until a restart. A TRUNCATE of the updated table helped only as the first action.

**Cause.** The rollback's cleanup waits for space, its undo keeps any checkpoint from fitting, and only a checkpoint frees a dropped
table. The purge of the DROP's catalog rows then waited for space too, so it never reached the TRUNCATE, which would end the cleanup.

**Fix.** While the purge waits, it takes the later write sets and drops their trees.

**What remains.** Dropping only another table frees nothing, because the committed checkpoint needs its pages until the next one
fits. The node had reserved that space, so this needs another program that takes it. Sharing the undo's pages between checkpoints
would fix it, and changes the format; I did not try it.

A second look considered three ways within the format, and built none:

| way | why not |
|---|---|
| Punch the dropped table's blocks before the next checkpoint | The committed checkpoint still refers to them. After a crash, the replay of an earlier write to that table would find a damaged page, on every node at once. So would a backup or a data copy. |
| A checkpoint that omits the undo | The committed pages hold the rolled-back rows, which would become visible after a crash. |
| Let the cleanup use the last free space | Each restored page needs a new block while the committed checkpoint keeps the old one, so the WAL would get ENOSPC. |

Each replaces refused writes, which end when the other program's files are removed, with a risk to stored data.

**Test.** `test_space_returns_while_a_rollback_waits_for_it` in `tests/fault/test_disk_space.py`, of which one case is an expected failure.
