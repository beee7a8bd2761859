# `statement_timeout` started again on another pair

**Found by** an independent tester (a model).

**How it showed.** With a timeout of 1.5 s, an `UPDATE` spent 1 s on each of two pairs and succeeded.

**Cause.** Each pair measured the timeout from the arrival of its own request.

**Fix.** Operations and redirects carry the elapsed time.

**Test.** `test_statement_timeout_includes_the_time_on_the_first_pair` and `test_statement_timeout_includes_the_time_before_a_redirect`.
