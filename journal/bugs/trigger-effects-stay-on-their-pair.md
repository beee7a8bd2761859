# `setval` and `set_config` in a trigger counted only on the first pair

**Found by** reading the code, and by an independent tester (a model).

**How it showed.** A row trigger of an UPDATE without a shard key set a flag that a deferred trigger tests. For rows of another pair, the flag was unset, and the check was skipped. Its `setval` set one pair, and `currval` ignored it.

**Cause.** A participant returned only rows and notifications, and the connection's next state overwrote its settings.

**Fix.** Its result has its changes of settings and `currval`, and its last position in each sequence that it has set, also if it fails. The origin sets every pair to the furthest position, which is the result of one order of the rows.
Taking the last pair's position is one too, but would move back a sequence that a trigger keeps ahead of its table's ids.

A trigger did not see what it had set on another pair in the same statement. That has [its own fix](parallel-triggers-lose-setting-changes.md).

**Test.** `tests/distributed/test_trigger_effects.py`.
