# An open transaction could not commit or prepare on an exhausted disk

**Found by** a reviewer (a model), as a regression of [the checks of system trees](system-trees-fill-the-disk.md).

**How it showed.** A transaction notified, drew a sequence value or wrote a row. Another program then took over half of `disk_reserve`, and its `COMMIT` or `PREPARE TRANSACTION` failed with 53100.

**Cause.** The checks must stop an unlimited number of new transactions from using up the reserve. They also refused those that were already open, whose number is limited.

**Fix.** `DiskSpace` notes the next write id and transaction id before each measurement and each change of the standby's level, unless a disk is exhausted. A transaction with a lower id may store its outcome and be prepared.
Every node keeps that horizon, so a takeover needs nothing. A batch of up to 8 KiB of notifications is never refused, because `NOTIFY` itself is refused earlier.

Refusing `nextval` instead of its commit was rejected: it would also fail sessions that already have an outcome, and need no further space.

**What remains.** Larger batches are refused, because they could fill the disk and end both members. So is the `PREPARE TRANSACTION` of a transaction that only holds locks.

**Tests.** `test_open_transaction_ends_on_an_exhausted_disk` and `test_open_transaction_is_prepared_on_an_exhausted_disk_after_a_takeover`.
