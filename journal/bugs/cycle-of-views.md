# A cycle of views could not be dropped, and blocked DDL on other tables

**Found by** an independent tester of queries and DDL (a model).

**How it showed.** DROP and RENAME failed with 54001 for any relation whose name occurred in the text of such a view.

**Cause.** The search for dependents binds those views, and the binder followed the cycle until its depth limit.

**Fix.** The binder keeps the views that it is expanding. A query of a cycle fails with 42P17, and a binding that only describes a view treats the repeated view as a table.

**Test.** `tests/sql/scripts/stored_definitions.sql`.
