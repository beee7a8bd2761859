# A DELETE without a shard key fired a cascaded statement trigger on each pair

**Found by** an independent tester (a model).

**How it showed.** A guard against bulk deletions, on a table with `ON DELETE CASCADE`, saw a third of the transition table three times, and let the deletion pass.

**Cause.** Only the statement triggers of the written table kept a statement from running on every pair.

**Fix.** So do those that its foreign key actions reach, and row triggers with a transition table. The statement fails with 0A000. Firing the trigger once would need the transition rows of all pairs in the middle of the statement, where no pair can call another.

**Test.** `test_trigger_never_sees_a_part_of_a_cascade`.
