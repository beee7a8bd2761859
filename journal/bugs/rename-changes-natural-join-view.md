# RENAME COLUMN changed the join of a view with NATURAL JOIN

**Found by** an independent tester of queries and DDL (a model).

**How it showed.** A column that the view did not name was renamed to a name of the other input. The view then joined on it, and lost its rows.

**Cause.** A view is stored as text. The guard against captured names searched that text for the new name, which a NATURAL JOIN does not contain.

**Fix.** A rename records the column's original name in each view of the table, and the view binds the table under the original names. The guard is gone, and
with it its refusals of harmless renames. A dump gives the table column aliases where a name matters.

I first meant to write such aliases into the stored text. They are positional, so a later DROP COLUMN would have shifted them.

**Cost.** A view's definition has one more optional trailing field.

**Tests.** `tests/sql/scripts/stored_definitions.sql` and `tests/dump/test_changed_views.py`.
