# DROP SUBSCRIPTION committed without its deferred checks

**Found by** an independent tester (a model), as a regression of 20dec4ad.

**How it showed.** An event trigger wrote a row that violates a deferred foreign key, and `DROP SUBSCRIPTION` committed it.

**Cause.** That statement had a commit path of its own, so that the slot is dropped after the commit. The path assumed that the statement defers no check, but an event trigger can.

**Fix.** It now passes `commit_transaction`, and leaves it only after the deferred checks and the validation.

**Test.** `test_drop_that_fails_a_deferred_check_keeps_the_slot`.
