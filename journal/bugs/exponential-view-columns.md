# A write through nested views aborted the primary

**Found by** an independent tester (a model).

**How it showed.** An UPDATE through 40 views, each with a column that names its input twice, took 2^40 steps without an interrupt check.

**Cause.** A write substitutes the views' columns into each other. The nodes are shared, but every later pass walks them as a tree.

**Fix.** A column beyond 65,536 nodes is replaced by an expression that fails with 54001, so a write that does not use it succeeds. No expression may expand beyond 2^23 nodes. Binding each input once would help only where a column has one large input.

**Cost.** A write that uses such a column fails.

**Test.** `test_write_through_views_with_exponential_columns` in `tests/fault/test_long_steps.py`.
