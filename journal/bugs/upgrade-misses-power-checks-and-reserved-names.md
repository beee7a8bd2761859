# The upgrade missed constraints with `power`, and names that are reserved now

**Found by** an independent tester (a model).

**How it showed.** Rows of 0.2.0 violated a valid CHECK, and a column `xmin` or an enum `daterange` made the dump unloadable. `check-upgrade` reported nothing.

**Cause.** A constraint was validated again only after a change of locale, and the check listed only expressions.

**Fix.** A released constraint that calls `power` is validated before the next write of its table. `check-upgrade` also lists reserved column, relation and type names.
A stored generated column keeps its old value, and the upgrade guide says how to recompute it.

**Test.** `tests/compatibility/test_reserved_names.py`.
