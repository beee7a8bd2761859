# An exception handler released the lock of a concurrent index build or drop

**Found by** an independent tester (a model).

**How it showed.** `CREATE INDEX CONCURRENTLY` on a function with an `EXCEPTION` handler omitted rows that were committed beside it. With a handler in a `ddl_command_end` trigger, a serializable cursor on a dropped index also ended early.

**Cause.** The last lock of concurrent DDL is provisional, and has the highest savepoint number. A handler's rollback releases all locks from its own number on. Concurrent DDL in the event trigger released it too.

**Fix.** While a session has a provisional lock, `LockTable` releases nothing for a savepoint. DDL that fails releases its own provisional lock, so `ROLLBACK TO` never meets one. Making the lock an ordinary one at the end of the build was rejected: after a takeover, the restarted build would keep the gate closed for its whole scan.

**Cost.** In an event trigger of concurrent DDL, other concurrent DDL and `CREATE PUBLICATION` fail with 25001. PostgreSQL refuses `CONCURRENTLY` in every function.

**Test.** `tests/sql/test_concurrent_index_locks.py`.
