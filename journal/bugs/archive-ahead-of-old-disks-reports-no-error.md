# A pair on old disks reported no lag and no error while it archived nothing

**Found by** an independent tester (a model).

**How it showed.** After a recovery on old disks, the archive ended at a higher LSN than the pair's log. The error "archive to a new URL" came only once the pair had passed that LSN.

**Cause.** A spare may lag behind the archive, so `LogSource` compared the histories only if the archive ended within the published log. The archiver counted every LSN up to the archive's end as archived.

**Fix.** A log that has published a later epoch at a lower LSN has diverged, and does not lag. The node then reports the error at once, and its lag grows.

**A later epoch.** Each recovery adds a random step of up to a billion to the epoch. If the lost log had recoveries of its own, the archive's epoch is often the higher one, and the error still waited for the LSN.
A primary that commits has every published frame, so it now reports an archive that ends after its log, in any epoch. The random step makes equal epochs improbable.

**Limits.** With a higher epoch in the archive, the lag stays at zero until the log passes the archive's LSN. By reading, a replaced primary that has not yet learned of its successor can show the error too.

**Tests.** `test_pair_on_old_disks_reports_an_archive_that_is_ahead`, `test_pair_on_old_disks_reports_an_archive_of_a_later_epoch`.
