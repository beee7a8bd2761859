# CREATE FUNCTION with 150,000 SET clauses aborted the primary

**Found by** an independent tester (a model).

**How it showed.** The statement occupied the write thread for over 10 s. So did `CREATE SUBSCRIPTION` with 180,000 publications.

**Cause.** Both searched their list for each element, without an interrupt check.

**Fix.** Both loops check for interrupts, and a routine has at most the 1,000 settings that a session can have.

**Test.** `test_routine_has_at_most_the_settings_of_a_session` in `tests/fault/test_long_steps.py`.
