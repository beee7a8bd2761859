# Moving an invalid view of 0.1.0 to a schema changed the defaults and views of other tables

**Found by** an independent tester of the fixes (a model).

**How it showed.** After `ALTER VIEW invalid SET SCHEMA retired`, another table's `DEFAULT '10:30.5'` inserted 00:10:30.5 instead of 10:30:00.5.

**Cause.** The [upgrade of stored text](stored-text-read-by-new-rules.md) stays incomplete for a view that does not bind. So the schema that this program wrote
into its definition counted as a trace of c5539ba, the first release with schemas.

**Fix.** The first change of such a view stores its traces even if there are none, and stored traces take precedence over the definition.

**Cost.** One small catalog entry for each such view, and one more catalog lookup for each definition of a release when the traces are collected.

**Test.** `test_ddl_on_an_invalid_view_does_not_change_other_definitions`.
