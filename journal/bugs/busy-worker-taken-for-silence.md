# One long step on a worker caused a takeover on each node in turn, and all three aborted

**Found by** an independent tester of the limits (a model).

**How it showed.** A SELECT whose planning took over 10 s in one step. After about 2 s the standby took over "for silence" and ran
the statement again, and then the third node did. Each aborted 10 s after it had begun the step, so every open transaction was lost.
With `workers = 0` one node aborted, and only that statement failed.

**Cause.** The write thread blocked on any worker that had not finished an iteration in 500 ms, and relied on that worker's watchdog
to tell the peers that the node was busy. A notice stops their clocks for four ticks (100 ms), but a worker's watchdog sent one only
every 125 ms. So silence accumulated at a fifth of real time.

**Fix.** The write thread blocks only on a worker that has used no CPU time either. A busy worker thus leaves the heartbeats and the
other workers' sessions alone. The write thread can still wait for a worker, as in a handover, so a worker's watchdog now checks every
tick. It sends notices only while the write thread's loop stands still, because each notice also suspends the detection of real failures.

Only shortening the interval was considered and not built: it would have stopped all sessions for the whole step.

**Cost.** One wake-up of each worker's watchdog per tick instead of per five. Not measured.

**Tests.** `test_long_step_of_a_worker_stops_neither_the_node_nor_other_workers` in `tests/fault/test_workers.py`, and
`StepWatchdogTest.ReportsAWorkersStepWhileTheWriteThreadWaitsForIt`.
