# A pair on old disks reported no lag and no error while it archived nothing

**Found by** an independent tester (a model).

**How it showed.** After a recovery on old disks, the archive ended at a higher LSN than the pair's log. The error "archive to a new URL" came only once the pair had passed that LSN.

**Cause.** A spare may lag behind the archive, so `LogSource` compared the histories only if the archive ended within the published log. The archiver counted every LSN up to the archive's end as archived.

**Fix.** A log that has published a later epoch at a lower LSN has diverged, and does not lag. The node then reports the error at once, and its lag grows.

**Still open, by reading.** If the lost history had takeovers, the archive's epoch can be the higher one, and the error still waits for the LSN. If the two epochs are equal, positions cannot show the divergence.

**Test.** `test_pair_on_old_disks_reports_an_archive_that_is_ahead`.
