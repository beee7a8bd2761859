# A refused CREATE or DROP SUBSCRIPTION still created or dropped the slot

**Found by** reading the manual.

**How it showed.** Without a standby, both got 40000. The first left a slot that retained WAL and failed its repetition. The second left a subscription without its slot, whose changes were lost.

**Cause.** The statement changed the publisher before its commit.

**Fix.** The session's mirrored state names a slot and the outcome at which it is dropped, in a step of its own. DROP only checks the slot before its commit. CREATE first checks that the name is free, so that a failure, or a repetition after a takeover,
never takes another subscriber's slot for its own. Waiting for a standby before the change would not do: creating a slot can take long, and the standby can fail meanwhile.

**Cost.** One more connection to the publisher for each statement, and up to 10 s before the error or the reply if it does not answer.

**What remains.** No commit spans both systems. If the publisher fails after the check, a warning names the slot. If every node stops between the two changes, the slot stays without one.

A fix needs a durable record of the slot, and a task that drops it after a restart. That was not built: by then an operator may have given the slot to another subscriber, and a restored backup would drop it again.

**Tests.** `tests/logical/test_subscription_slots.py`, with the expected failure `test_drop_continues_after_a_stop_of_every_node`.
