# Prepared transactions that only held locks filled an exhausted disk

**Found by** an independent tester (a model), in a review of [an earlier fix](open-transaction-cannot-end-on-exhausted-disk.md). No release had that fix.

**How it showed.** Thousands of `PREPARE TRANSACTION`, each with under 32 KiB of row locks, ended both members with ENOSPC. They did not restart.

**Cause.** A transaction that began before the exhaustion could always be prepared, and nothing bounded the sum of such locks. All transactions of one Query message also have the same start time.

**Fix.** On an exhausted disk, the locks and headers of all prepared transactions may take 1/32 of the reserve. That also holds for transactions that have an id. The branches of a commit across pairs are exempt, as before.

**Cost.** Beyond that sum, 32 MiB for a reserve of 1 GiB, an open transaction's `PREPARE TRANSACTION` fails with 53100.

**Test.** `test_locks_of_open_transactions_do_not_fill_an_exhausted_disk`.
