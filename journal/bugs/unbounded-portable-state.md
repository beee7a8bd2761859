# The state that moves with a distributed connection had no bound

**Found by** an independent tester (a model).

**How it showed.** 100 settings of 60 KB and 120 savepoints took a primary to 8.4 GB when the connection changed its pair. With 15 savepoints, or 70 MB of prepared statements, the connection ended with FATAL 54000.
Separately, 24 idle connections with 20 MB of statements each took a gateway far beyond its `memory_limit`.

**Causes.** Each move copies all of that state several times, and only the gateway checked its size, in the next request. The gateway keeps the state, and counted only its buffers.

**Fix.** `SET`, `SAVEPOINT` and a new named statement or cursor fail with 54000 beyond 48 MiB. A check at the move was rejected, because `ROLLBACK` also exports the state, and must not fail.
The gateway counts a state of over 1 MiB. Counting smaller ones would make ordinary idle connections the first that it closes.

**Cost.** A state between 48 and 64 MiB used to work, and was refused until [the bound became 63 MiB](session-state-ends-at-48-mib.md).

`set_config` and a routine's `SET` were not checked at first, and 36 MB of such settings ended the connection in its next transaction. They now fail like `SET`, at about 31 MiB of settings.

**What remains.** The parameters of the last portal are not checked. The gateway counts neither states of up to 1 MiB, nor those of pooled sessions, nor the rows that it collects from other pairs.

**Tests.** `tests/distributed/test_session_state_size.py`.
