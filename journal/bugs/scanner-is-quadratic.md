# Adjacent comments or operators kept the parser busy for hours

**Found by** an independent tester of the limits (a model).

**How it showed.** `SELECT 1` with 500,000 nested comments ignored its timeout and a cancel, and the node then did not exit on SIGTERM. A view with 24,000 stalled all sessions for 4 s at each use.

**Cause.** PostgreSQL's scanner matches a whole run of operator characters for each operator or `/*` in it, and then gives back the rest. That is quadratic, and libpg_query cannot be interrupted.

**Fix.** Before a script of over 4 KiB is parsed, a linear pass adds up what the scanner would read, and fails with 54001 past four times the size plus 16 MiB.
Letting the timeout abandon the job would have freed the session, but not the core or its memory. A limit on the depth of comments misses `/**//**/`.

**Cost.** One more pass over such scripts. PostgreSQL accepts this input, slowly. A view that an earlier release stored with it still opens, but must be replaced before a dump.

**Tests.** Three cases of `test_input_whose_cost_outgrows_its_size_is_refused`, and `test_long_runs_that_cost_linear_time_are_accepted`.
