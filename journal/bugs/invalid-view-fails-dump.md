# One view of 0.1.0 that no longer binds failed the dump of the whole database

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After the upgrade, `pg_dump` failed in its query of `pg_class`. 0.1.0 had accepted window clauses that PostgreSQL refuses, such as a name defined twice.

**Cause.** The catalog binds each view for its dependencies and its text, and tolerated only a missing object, and no error of the parser.

**Fix.** A view that fails for any reason in its text is printed as it is stored, with the relations that it reads as its dependencies.

**Still open.** Reading or restoring such a view fails until it is replaced.

**Test.** `test_invalid_views_do_not_prevent_a_dump`.
