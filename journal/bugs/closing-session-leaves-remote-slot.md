# A takeover during the commit of a closing session left a slot on the publisher

**Found by** reading the code.

**How it showed.** A session was terminated while the commit of its `CREATE` or `DROP SUBSCRIPTION` waited for a disk, and then the primary failed. If the takeover voided the CREATE, or published the DROP, the publisher kept a slot without a subscription.

**Cause.** A closing session runs no further step, so the new primary did not learn the outcome of the commit, and [dropped no slot](refused-subscription-ddl-changes-slot.md).

**Fix.** The start of an epoch publishes or voids every commit record. So an inherited commit has succeeded exactly if its transaction has no writes left, and that decides whether the slot is dropped.

**Still open.** A stop of every node loses the session, and with it the name of the slot. A durable record would change the stored format, and was not attempted.

**Test.** `test_slot_follows_the_inherited_commit_of_a_closing_session`.
