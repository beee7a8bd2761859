# A timeout reported an error that the routine handles

**Found by** an independent tester of histories (a model).

**How it showed.** A loop that catches `unique_violation` ended with 23505 instead of 57014 in 1 or 2 of 200 timeouts.

**Cause.** The interpreter skipped its handlers whenever an interrupt was pending, and then threw the error at hand, even if that was not the interrupt.

**Fix.** It skips them only for the interrupt itself. Another error gets its handler, in which the next check throws the interrupt.

**Test.** `test_timeout_does_not_report_an_error_that_has_a_handler`.
