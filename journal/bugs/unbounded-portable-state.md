# The state that moves with a distributed connection had no bound

**Found by** an independent tester (a model).

**How it showed.** 100 settings of 60 KB and 120 savepoints took a primary to 8.4 GB when the connection changed its pair. With 15 savepoints, or 70 MB of prepared statements, the connection ended with FATAL 54000.
Separately, 24 idle connections with 20 MB of statements each took a gateway far beyond its `memory_limit`.

**Causes.** Each move copies all of that state several times, and only the gateway checked its size, in the next request. The gateway keeps the state, and counted only its buffers.

**Fix.** `SET`, `SAVEPOINT` and a new named statement or cursor fail with 54000 beyond 48 MiB. A check at the move was rejected, because `ROLLBACK` also exports the state, and must not fail.
The gateway counts a state of over 1 MiB. Counting smaller ones would make ordinary idle connections the first that it closes.

**Cost.** A state between 48 and 64 MiB used to work, and was refused until [the bound became 63 MiB](session-state-ends-at-48-mib.md).

`set_config` and a routine's `SET` were not checked at first, and 36 MB of such settings ended the connection in its next transaction. Their first check counted the settings twice, like that of `SET`, and so refused 31 to 63 MiB that release 38efb546 accepted outside a transaction block.
It now counts the new settings, and in a block also those of its start.

The check of `SAVEPOINT` omitted the savepoints that were not mirrored yet, so many in one query string passed the bound and ended the connection. `test_savepoint_is_refused_before_the_state_is_too_large_to_move` failed once on a loaded machine, and in both runs with smaller savepoints. It now adds those.

**What remains.** The parameters of the last portal are not checked. Nor are the initial settings of a statement that calls `set_config` outside a block, which ends the connection if it needs another pair with over 64 MiB in all. The gateway counts neither states of up to 1 MiB, nor those of pooled sessions, nor the rows that it collects from other pairs.

**Tests.** `tests/distributed/test_session_state_size.py`.
