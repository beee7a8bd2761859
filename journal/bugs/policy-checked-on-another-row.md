# WITH CHECK missed a moved row, and followed the unique checks of a table with a generated column

**Found by** an independent tester (a model).

**How it showed.** A partition's trigger assigned a moved row to another tenant. With a generated column, 23505 told a tenant which keys others have.

**Cause.** The operator tested the policy either before or after the whole write.

**Fix.** `TableWriter` calls the test once the row is final: after triggers, routing and generated columns, and before constraints.

**Test.** `tests/sql/scripts/policies_before_constraints.18.sql`.
