# A view's shard key was evaluated before the privilege check

**Found by** an independent tester (a model).

**How it showed.** A role without any privilege queried a view with `k = get_secret()::int`, and read the result of that function in a 22P02.

**Cause.** Routing evaluates the keys first, and only the table locks that follow checked privileges.

**Fix.** `require_key_owner`, which every statement passes, checks them before it evaluates a key that is no constant or parameter.

**Test.** `tests/distributed/test_key_evaluation.py`.
