# Deadlocks through a session lock or concurrent DDL were never found

**Found by** an independent tester (a model).

**How it showed.** The holder of `pg_advisory_lock` waited for a row of the second pair, whose writer then asked for that lock. `CREATE INDEX CONCURRENTLY` held the first pair's table, and polled on the second for a
transaction that then wrote on the first. Both waited for ever.

**Cause.** The idle session with the advisory lock had no id in the wait graph. A polling attempt has no duration, so no report had it.

**Fix.** A connection that leaves advisory locks on the first pair gets an id, under which its waits are reported too. In a distributed database, polling DDL makes an ordinary wait of 200 ms once a second.

**Cost.** Later requests for that table queue behind each such wait.

**Test.** `tests/distributed/test_deadlocks.py`.
