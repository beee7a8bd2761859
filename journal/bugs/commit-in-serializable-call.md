# COMMIT in a serializable CALL ended every node of a pair

**Found by** a developer (a model), with a transfer workload under kills of the primary, and independently by a tester (a model). No release had it.

**How it showed.** `CALL` of a procedure that commits aborted the primary, and then each successor that restarted the statement.

**Cause.** A procedure's `COMMIT` unwinds with the exception `TransactionEnd`. A serializable `CALL` runs on the write thread, which passes only
`SqlException` back to the worker. The tests had covered `COMMIT` under READ COMMITTED, and SERIALIZABLE without `COMMIT`.

**Fix.** `run_on_best_thread()` carries the exception across.

**Test.** `test_call_waits_for_a_lock_during_each_takeover[serializable-True]`.
