# A subscription stored stale defaults that call a function through an operator

**Found by** an independent tester (a model).

**How it showed.** A column's default used an operator whose function is `STABLE` and reads the table. From the 1,026th row of a transaction on, it missed the earlier rows of its batch.

**Cause.** Changes share a statement if their defaults and checks call only `IMMUTABLE` routines. The definition of an operator always has that volatility.

**Fix.** The decision uses the operator's function.

**Test.** `test_operator_in_a_default_sees_the_earlier_rows`.
