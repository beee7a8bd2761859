# Two failover rules could be removed without a failing test

**Found by** a run of all mutations of `check_mutations.py`.

**How it showed.** Without the padded statuses after a lost client, or without the tolerance for gaps in a lossy client's lead, every check passed.
A third mutation no longer compiled, because it left an `if` without its statement.

**Cause.** Each rule's only test was a fixed seed with random faults. Later changes shifted the random draws, so the seeds no longer reached the rules.

**Fix.** A scripted test for each. The first two versions of the one for large replies passed without the rule too: the mirror stream carries the rows
of an ordinary SELECT, so it got stuck itself. It omits those of a FETCH. The test of gaps scripts the silences, but still needs random loss to mark the client as lossy.

**Tests.** `LossyLinkTest.PrimaryThatDropsOnlyALargeReplyIsReplaced` and `SwitchoverTest.LossyClientWithRecurringSilencesThatLosesThePrimaryGetsAHandover`.
