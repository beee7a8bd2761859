# A checkpoint filled the disks of all three nodes, which then could not restart

**Found by** two independent testers, of durability and of limits (models).

**How it showed.** `BEGIN; DELETE` of 247 MB on disks of 400 MB ended every node with ENOSPC, and so did small updates of
half the leaves of a table. Each restart failed at the creation of a WAL segment.

**Causes.** The estimate of available space knew only dirty pages and the WAL. A checkpoint also writes the undo of open
transactions, while the file still holds that of the previous one, and relocates clean pages, and writes map pages. The
blocks of the unfinished checkpoint then stayed allocated: holes were punched only after the WAL had been opened, and the
allocator did not know the blocks after the last used one at all.

**Fix.**

| part | what it does |
|---|---|
| Accounting | Available space excludes the changed map pages, and what two consecutive checkpoints need for the current undo. So the DELETE gets 53100 while its rollback still has space. Free blocks of the file count against that reservation; otherwise each commit of a checkpoint would refuse writes until they are punched. |
| Rollback | A checkpoint omits the undo records that the cleanup has applied. Without that, a rollback needs its restored rows and two copies of its whole undo. Now each restored byte frees two. |
| Guard | A spare refuses no writes, and an estimate can be wrong. So a checkpoint starts only if it fits, and is abandoned if it would take the WAL's last space. |
| Relocation | Only while three times `disk_reserve` is available. |
| Startup | Punches unused blocks until 256 MiB are free, and shortens the unused WAL segments before it creates one. |
| Reload | A WAL that c5539ba wrote may hold a DELETE with more undo than the disk has space. After its rollback no checkpoint can ever fit, since it needs either the undo or new copies of the rows, while the old copies are intact in the last checkpoint. Such a node replays its WAL once more, and skips the writes that it now knows to be rolled back. That ends its sessions, seconds after its start. |

Sharing the undo's pages between checkpoints would halve the reservation and save its repeated writing, but changes the
format; it was not built.

**Still open.** While a rollback waits for space that another program has taken, DROP frees none, because the last checkpoint still has the table. Punching its leaves once the DROP is published would be safe for a replay,
but the verifier, a data copy and a backup read every page of that checkpoint, and would take the holes for damage. That was not built. The expected failure is `test_space_returns_while_a_rollback_waits_for_it`.

**A failed attempt.** The first fix of the startup passed the original cases, in which nodes no longer fill their disks. A
test that appends blocks to the data file showed that the space never returned, which led to the allocator's part above.

**Cost.** No format changes. A transaction's undo takes up to twice its size of the available space, so a DELETE of a table
that fills over about a third of the disk is refused, even if it would have ended before the next checkpoint.

**Tests.** In `test_disk_space.py`: `test_undo_of_a_large_delete_does_not_fill_the_disk`,
`test_spare_postpones_a_checkpoint_for_which_it_has_no_space`,
`test_nodes_recover_with_more_undo_in_the_wal_than_free_space` and
`test_nodes_restart_on_disks_that_an_unfinished_checkpoint_has_filled`. Also `LargeMetadataTest`, and
`ScatteredInsertTest.ACheckpointOmitsTheUndoThatARollbackHasRestored`.
