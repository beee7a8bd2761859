# Deferred triggers ran inside the commit step, after its validation

**Found by** four independent testers (models).

**How it showed.**

- SERIALIZABLE sold a seat twice if a deferred trigger counted the bookings through a view that hides rows. Such reads take no lock, and
  nothing validated them.
- After a takeover, such a `COMMIT` got 40001 although it had taken effect, so its retry booked twice.
- A takeover after the commit record kept the trigger's rows, but dropped its `currval`, its session advisory lock and its notices.
- `PREPARE TRANSACTION` accepted a deferred trigger's use of a temporary table.

**Cause.** The triggers ran in the step that appends the commit record. That step follows the validation of unlocked reads, and its changes
of the session are mirrored only at its end. The reads themselves were mirrored at once, so a new primary validated them against the
transaction's own commit.

**Fix.** The deferred checks, triggers and `ON COMMIT` actions are a step of their own, before the validation and before the votes of other
pairs. It needs no mirrored flag: it erases the entries that it has run, and a restarted commit that has stored its outcome skips it. The
checks of `PREPARE TRANSACTION` for temporary objects and notifications are now in the commit step, after all user code.

Reading the restarted step showed one more way to fail after the commit record: its `StatementScope` resolves `SET ROLE` in the catalog,
which a pending cancel interrupts. An inherited commit now builds no scope. This was not reproduced.

**Cost.** A transaction with deferred checks or notifications makes one more call to the write thread. Not measured.

**Test.** `tests/fault/test_deferred_triggers.py`.
