# Audit classes missed memberships and the queries of DDL

**Found by** an independent tester (a model).

**How it showed.** With `pgaudit.log = 'role'`, `GRANT operators TO app` left no event. With `read, write`, neither did `CREATE TEMP TABLE ... AS WITH ... DELETE`, which every role may run.

**Cause.** A statement had one class, by its outermost syntax, and the list for `role` lacked memberships.

**Fix.** A statement has a class for each thing that it does, and is logged with the first one that is selected.

**Test.** `test_statement_has_a_class_for_each_thing_that_it_does` in `tests/sql/test_audit_completeness.py`.
