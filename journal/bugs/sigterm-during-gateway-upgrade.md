# A SIGTERM just after SIGUSR2 skipped the drain

**Found by** an independent tester (a model).

**How it showed.** 34 open transactions ended without 57P01 in a load test that sent the two signals within 0.5 s.

**Cause.** A serving process that was still starting exited at once, before it had resumed the inherited connections.

**Fix.** A process with a predecessor finishes its start first, for at most `drain_timeout`, and then drains.

**Test.** `test_sigterm_during_an_upgrade_drains_the_connections` in `tests/fault/test_gateway_succession.py`.
