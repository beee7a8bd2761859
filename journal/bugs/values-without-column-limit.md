# VALUES had no column limit

**Found by** an independent tester of limits and guards (a model).

**How it showed.** With 70,000 columns the count in the row description wrapped, and the client failed without a SQLSTATE.

**Cause.** Only the select list checked the limit of 1,664.

**Fix.** Both call one check.

**Test.** `test_values_has_the_column_limit_of_a_query`.
