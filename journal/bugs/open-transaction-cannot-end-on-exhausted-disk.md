# An open transaction could not commit or prepare on an exhausted disk

**Found by** a reviewer (a model), as a regression of [the checks of system trees](system-trees-fill-the-disk.md).

**How it showed.** A transaction notified, drew a sequence value or wrote a row. Another program then took over half of `disk_reserve`, and its `COMMIT` or `PREPARE TRANSACTION` failed with 53100.

**Cause.** The checks must stop an unlimited number of new transactions from using up the reserve. They also refused those that were already open, whose number is limited.

**Fix.** `DiskSpace` notes the next write id and transaction id before each measurement and each change of the standby's level, unless a disk is exhausted. A transaction with a lower id may store its outcome and be prepared.
Every node keeps that horizon, so a takeover needs nothing. A batch of up to 8 KiB of notifications is never refused, because `NOTIFY` itself is refused earlier.

Refusing `nextval` instead of its commit was rejected: it would also fail sessions that already have an outcome, and need no further space.

Two cases stayed open at first. A transaction that only holds locks has neither id, so the horizon now also has a time, and `PREPARE TRANSACTION` compares the transaction's start with it.
A step of the clock moves that limit, which admits or refuses transactions only for the length of the step. A budget for all prepared locks was rejected, because each new session would also store an outcome.

Larger batches of notifications are accepted while all open transactions have written at most 1/32 of the reserve, and a quarter of the primary's available space. No new notification can arrive, so that also bounds the sum of all later batches.
A commit writes each notification, its erasure and its batch, so the default reserve admits about 10 MiB.

**What remains.** Beyond that, or beside a large open transaction, the `COMMIT` is refused, because it could fill the disk and end both members. The standby reports only the level of its disk, so a higher limit needs a change of the protocol.
The expected failure is the larger case of `test_notifications_of_an_open_transaction_commit_on_an_exhausted_disk`.

**Cost.** A standby with less free space than those batches exits.

**Tests.** That one, `test_notifications_of_open_transactions_do_not_fill_an_exhausted_disk`, `test_open_transaction_ends_on_an_exhausted_disk` and `test_open_transaction_is_prepared_on_an_exhausted_disk_after_a_takeover`.
