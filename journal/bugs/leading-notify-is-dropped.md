# NOTIFY or LISTEN was lost when its transaction continued on another pair

**Found by** an independent tester (a model).

**How it showed.** `BEGIN; NOTIFY c; UPDATE ...; COMMIT` committed without its notification, and `LISTEN c; SELECT ...` left a connection that received nothing. An `UNLISTEN` that was rolled back took effect. A `LISTEN`
that committed on another pair received notifications from before its commit.

**Cause.** A session stayed in the transaction only if a query had run, or if it had locks. These commands are no queries, and take no lock. The position that the first pair's vote gave a new channel was
overwritten by the coordinator's copy of the settings.

**Fix.** `has_uncommitted_work` also keeps a session that has writes or has changed its channels, for a redirect and for a move by the gateway. The first pair keeps its session for any channel to which
a rollback may return, and never moves a channel's position back. Running these commands as queries would have forbidden a later `SET TRANSACTION`.

**Test.** `tests/distributed/test_listeners.py`.
