# A takeover left the publisher's slot if the session was closing

**Found by** an independent tester (a model).

**How it showed.** The client of `CREATE` or `DROP SUBSCRIPTION` disconnected while the publisher was slow, and then the primary failed. The slot stayed without a subscription.

**Cause.** A closing session [drops the slot](refused-subscription-ddl-changes-slot.md) at the end of its request. A new primary ended such a session without running the request.

**Fix.** If the session names a slot, the new primary first inherits its request, which runs no step but that one.

**What remains.** The slot stays if the takeover also interrupts the commit of such a session, whose outcome it does not look up.

**Test.** `test_drop_of_a_closing_session_continues_after_a_takeover`.
