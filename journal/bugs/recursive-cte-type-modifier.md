# A recursive CTE accepted another type modifier in its recursive term

**Found by** an independent tester of open leads (a model).

**How it showed.** A column declared `numeric(5,1)` held 1.550, and a cast to that type was skipped as needless.

**Cause.** The check of the two terms compared only their types.

**Fix.** It compares the modifiers too, and fails with 42804.

**Test.** `tests/sql/scripts/expression_types.sql`.
