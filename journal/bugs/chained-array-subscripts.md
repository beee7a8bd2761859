# Consecutive array subscripts were applied one after the other

**Found by** an independent tester of values and functions (a model).

**How it showed.** `a[1:2][2:2]` was `{20}`, where PostgreSQL reads two dimensions and returns `{}`.

**Cause.** The syntax tree did not distinguish `a[1:2][2:2]` from `(a[1:2])[2:2]`.

**Fix.** A subscript records that it follows another directly. Arrays have one dimension, so such a chain gives an empty array or NULL. Released
versions stored the form with parentheses, so their constraints and indexes keep their meaning.

**Test.** `tests/sql/scripts/expression_types.sql`.
