# An unrelated UPDATE changed a generated column

**Found by** an independent tester of SQL (a model). After `ALTER COLUMN gross TYPE numeric(10, 2)` the column held 3.00, and an update of
another column made it 2.60.

**Cause.** Every update computed every generated column, on the assumption that this gives the stored value.

**Fix.** An update computes those that read a column that it assigns. I expected the same of `ON CONFLICT DO UPDATE`, but PostgreSQL 15
computes all of them there, and so does Holdfast.

**Test.** The end of `tests/unit/sql/scripts/writes.txt`.
