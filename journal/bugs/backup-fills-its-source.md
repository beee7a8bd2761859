# A slow backup filled the disk of its source

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A backup of 270 MB was read at 4 MB/s beside updates of 20 MB/s, on disks of 500 MB. The spare exited with ENOSPC.
In a pair without one, 249 of 300 updates failed with 53100.

**Cause.** A backup pins its checkpoint, so no replaced block is reused, and nothing ended it for lack of space. A node that was
short of space also kept eight times `checkpoint_wal_size` of WAL for it, whatever `disk_reserve` was.

**Fix.** The source abandons the backup, with an error that names the cause, when its space is low and the replaced blocks amount to
a quarter of the reserve. The second condition keeps backups possible on a full disk on which little changes. The WAL for transfers is
then limited to a quarter of the reserve too, which is the same size with the default options.

A data copy to another node is not abandoned. Its source is the primary, which refuses writes before its disk is full, and a copy
that always failed would leave the pair without that node.

**Cost.** Such a backup fails.

**Test.** `test_stalled_backup_does_not_fill_the_disk_of_its_source` in `tests/fault/test_disk_space.py`.
