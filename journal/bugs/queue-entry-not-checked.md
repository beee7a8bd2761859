# The independent check accepted any delay before a waiter entered its queue

**Found by** a review of the checks that had been loosened (a model).

**How it showed.** By reading. Since sessions run in parallel, the checker counts a waiter as enqueued only once `pg_lock_waits` lists it.
That is right for the order, but a waiter that entered late, or left the queue in a takeover, only made the checker poll longer.

**Cause.** The results of the polls were recorded, but no check read them.

**Fix.** `check_queue_entry`: while the lock is held, each poll must count every waiter that was listed before or was sent 3 s ago.
The order of arrival within those 3 s stays unchecked, because it is not promised.

**Tests.** `drop_waiter_from_queue` and `enqueue_waiter_late` in `tests/independent/test_checks.py`.
