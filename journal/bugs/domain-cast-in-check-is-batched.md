# A subscription batched rows whose check calls a function through a cast to a domain

**Found by** an independent tester (a model).

**How it showed.** A table's `CHECK` cast a column to a domain, whose own check called a `STABLE` function that reads the table. The function missed the earlier rows of its batch, and valid rows stopped the subscription with 23514.

**Cause.** The search for routines followed the domains of columns, but not those of expressions.

**Fix.** It also follows the domains that an expression depends on, each once.

**Test.** `test_domain_of_a_cast_in_a_check_sees_the_earlier_rows`.
