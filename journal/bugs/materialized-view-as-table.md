# A materialized view was accepted as a partition or as a foreign key's target

**Found by** an independent tester (a model) of routines.

**How it showed.** `REFRESH` deleted the rows that had been inserted through the parent, and left orphans. Triggers and policies were accepted too.

**Cause.** A materialized view is stored with the kind of a table, which was all that `CatalogEditor::edit_table` tested.

**Fix.** `edit_table` throws 42809 for one. `CREATE INDEX` and `REFRESH` use `edit_stored_relation`. So do `DETACH` and `NO INHERIT`, so that
existing links can be removed.

**Test.** `tests/sql/scripts/materialized_view_kinds.18.sql`.
