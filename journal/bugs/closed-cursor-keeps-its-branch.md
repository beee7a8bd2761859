# A connection kept its session on a pair after the cursor there was closed

**Found by** an independent tester (a model).

**How it showed.** After `CLOSE` or `DISCARD ALL` on another pair, `pair delete` counted the idle connection as a session of the drained pair, and `--force` ended it.

**Cause.** A branch was judged again only when it next ran a request.

**Fix.** At the end of a request without a transaction, the active session releases each branch that has no held cursor, channel or advisory lock. If that request has ended a transaction on other pairs, the next one does.

**Test.** `test_closed_cursor_releases_its_pair` in `tests/distributed/test_shard_moves.py`.
