# Two fault tests were changed for races that nobody had reproduced

**Found by** a review of the checks that had been loosened (a model).

**How it showed.** Each test had failed once, and was changed on a suspicion (075fbf8, 936a02f). If that was wrong, the change hid a bug.

**Cause.** Both races are in the tests, and both were now forced.

- A failed probe made the recorded workload close a waiter's connection under its thread. With the former code and a probe that always
  fails, 56 of 60 waiters recorded a connection failure that no node had caused; with the present code, none. The driver's
  `InternalError` of the original failure did not recur.
- `test_repair_from_a_node_that_is_too_far_behind_to_follow` expects a data copy. With its checkpoint held back, the former standby caught
  up from the WAL and the transaction committed, which is correct.

**Fix.** Both changes stay.

**Test.** `test_failed_probe_leaves_no_call_on_the_connection_of_a_waiter` fails with the former code.
