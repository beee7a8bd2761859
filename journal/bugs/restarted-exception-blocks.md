# The EXCEPTION blocks of a restarted statement released too much and too little

**Found by** an independent tester (a model).

**How it showed.** A function handled an exception and then waited for a lock during a takeover. It lost its position in the queue, and at
READ COMMITTED a key that it had inserted. A function that retries after a deadlock never released its locks, and looped for ever.

**Cause.** The restart handles the earlier exception again. That rollback removed the inherited queue entry and all reserved write sets.
To keep the later locks, no block of a restarted statement released any.

**Fix.** A restart has two parts. Until it meets another transaction, it may only be repeating the earlier attempt, so a block undoes its
writes and releases nothing. After its first wait or failed request it has taken again whatever it relies on, under its own savepoint
numbers, so blocks release as usual.

Another tester (a model) showed that a restart without any conflict thus kept the locks of every failed block until its transaction ended, so `SKIP LOCKED` missed
a free row. A handler now starts a lock group of its own, and such a block releases the range of its own groups. It keeps them only if the earlier attempt has
locks both in and after that range, which takes another path. Whoever requested a key that such a block had written waited for the transaction. The end of the statement now [releases it](restarted-routine-takes-new-snapshots.md#when-the-replay-ends).
Giving the restart lower numbers, and releasing all inherited groups at its end, was rejected: it would request each contended lock again, and lose its queue entry.

**Tests.** `RestartedRoutineTest` and `tests/fault/test_restarted_handlers.py`.
