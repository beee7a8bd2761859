# A site's promotion discarded an acknowledged commit that had arrived

**Found by** an independent tester (a model).

**How it showed.** The source died within 100 ms of a commit. `site promote --force` reported that commit's time, and the row was absent.

**Cause.** A promotion voids commit records whose publication its log does not show, and that record follows only after the next sync.

**Fix.** A node of the source sends a commit record once it knows the outcome, and each batch says up to where commits were published. That never reaches past an epoch start that the replica lacks, which may void them. Keeping every record was rejected, because a refused commit could appear.

**Cost.** The replica has that knowledge only in memory until the frame arrives. If its nodes also restart, the last 100 ms are voided as before.

**Test.** `test_promotion_keeps_the_commit_that_it_reports`.
