# DROP NOT NULL on a parent dropped a child's own NOT NULL

**Found by** an independent tester (a model).

**How it showed.** A child that declared `id int NOT NULL` itself accepted NULL afterwards. A child of two parents kept a NOT NULL that neither had any more.

**Cause.** The catalog did not record where a NOT NULL came from, and the recursion counted the parents that have the column instead of the constraint.

**Fix.** A NOT NULL records whether it is local when it first meets one of a parent: in `CREATE TABLE`, `INHERIT`, `ATTACH PARTITION`, `ADD COLUMN` and `SET NOT NULL`.
For an older definition it counts as local if the column does, which errs toward refusing NULL.

**Test.** `tests/sql/scripts/inherited_not_null.18.sql`.
