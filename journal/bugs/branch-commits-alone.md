# Branches committed by themselves although one had writes or took locks

**Found by** an independent tester (a model).

**How it showed.** A STABLE function in a query of all pairs called a function that inserts. `COMMIT` failed on the third pair, and the second kept its row.
Separately, a serializable reader with a cursor `WITH HOLD` saw half of a transfer.

**Cause.** Without writes, a vote is a plain commit. The coordinator assumed that a query never writes, and that a vote takes no locks. But a vote materializes held cursors and
validates unlocked reads, while other pairs have already released their locks.

**Fix.** Each branch reports whether it has writes, a cursor to materialize or reads to validate, and then all branches prepare. A branch with writes refuses a plain commit.
That guard first trusted the worker's summary, which claims writes after any takeover, and so failed readers. The random statements beside takeovers found that.

**Rejected.** Preparing for every query that calls a routine would make such read-only transactions need a standby on each pair.

**Cost.** A read-only transaction with a new held cursor on another pair now writes commit records.

**Test.** `tests/distributed/test_finished_commits.py`.
