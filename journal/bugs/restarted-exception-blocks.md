# The EXCEPTION blocks of a restarted statement released too much and too little

**Found by** an independent tester (a model).

**How it showed.** A function handled an exception and then waited for a lock during a takeover. It lost its position in the queue, and at
READ COMMITTED a key that it had inserted. A function that retries after a deadlock never released its locks, and looped for ever.

**Cause.** The restart handles the earlier exception again. That rollback removed the inherited queue entry and all reserved write sets.
To keep the later locks, no block of a restarted statement released any.

**Fix.** A restart has two parts. Until it meets another transaction, it may only be repeating the earlier attempt, so a block undoes its
writes and releases nothing. After its first wait or failed request it has taken again whatever it relies on, under its own savepoint
numbers, so blocks release as usual.

**Test.** `tests/fault/test_restarted_handlers.py`.
