# An untyped default of `lag` and `lead` ignored the value's domain

**Found by** an independent tester (a model).

**How it showed.** With a domain over `numeric(6, 2)`, `lag(fare, 1, '1.239')` gave 1.239 instead of 1.24, and a default that violates the domain passed.

**Cause.** Window functions resolve their arguments apart from the other built-in functions, and read the literal as the base type.

**Fix.** The literal or parameter is cast to the domain. A view from before the fix keeps the base type.
Another tester (a model) found the reverse: an untyped value beside a default with a domain, as in `lag('-1', 1, fare)`. It gets the same cast.

**Test.** `tests/sql/scripts/window_domain_defaults.18.sql`.
