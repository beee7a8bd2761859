# DROP SUBSCRIPTION failed just after a RENAME

**Found by** an independent tester (a model), once.

**How it showed.** The statement gave 08006, "replication slot is active".

**Cause.** A subscription recognizes its own sender by `application_name`, which is the subscription's name. The worker with the previous name is cancelled up to 150 ms after the commit of `RENAME`, so its sender looked like another subscriber's.

By reading, a restarted worker could also start a sender between the termination of the previous one and the drop of the slot. The statement then ended with a warning, and the slot stayed.

**Fix.** The check before the commit, and the drop after it, wait up to 5 s for the slot to become inactive. The option `WAIT` was not used, because the publisher would go on waiting after the timeout, and drop the slot later.

**Cost.** The error for a slot that another subscriber uses takes 5 s.

**Tests.** `test_drop_waits_for_the_sender_with_the_previous_name` and `test_drop_waits_for_a_sender_that_starts_after_the_check`.
