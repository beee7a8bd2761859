# A view outlived the schema or the index in its literal, and every dump failed

**Found by** an independent tester of values and functions (a model).

**How it showed.** After `DROP SCHEMA archive`, a view with `'archive'::regnamespace` made each read of `pg_depend` fail, and so `pg_dump`.

**Cause.** No dependency was recorded for a `regnamespace` literal, and DROP TABLE and RENAME CONSTRAINT did not look for views that name an index. `pg_depend`
binds every view.

**Fix.** All three look for such views. A view that a released version left without its object is described by its stored text, so the catalog stays readable.

**Test.** `tests/sql/scripts/stored_definitions.sql`.
