# `format_type` named a `bit` without a length as `bit(1)`

**Found by** an independent tester (a model).

**How it showed.** It returned `bit`, so a subscription's search truncated such a value to one bit.

**Cause.** Only `bpchar` had the exception for a missing modifier.

**Fix.** It returns `"bit"`, as PostgreSQL does.

**Test.** `tests/sql/scripts/format_unbounded_bit.18.sql`.
