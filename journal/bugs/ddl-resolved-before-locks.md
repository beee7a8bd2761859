# DDL listed a hierarchy, or resolved an expression, before it had the locks

**Found by** an independent tester (a model) of isolation.

**How it showed.** `RENAME COLUMN` missed a subpartition that committed while it waited. Inserts then stored NULL in that column, and queries crashed
all three nodes. `TRUNCATE` kept such a partition's rows. A policy that waited for `ALTER COLUMN TYPE` kept the old type, and each restricted query
crashed the primary.

**Cause.** Six statements called `list_hierarchy` and then locked its result. Policies, `BEGIN ATOMIC` bodies, CHECKs, defaults and index keys were
resolved first, and what they reference was locked only when the dependency was stored.

**Fix.** `CatalogEditor::lock_hierarchy` locks each table before it reads its children. `resolve_under_locks` locks the relations and enum types of
a resolved tree, and resolves again if the catalog has changed. `bind_under_locks` was not used for that: it reads a transaction's snapshot, so
REPEATABLE READ DDL would no longer have found objects that are newer.

**Test.** `tests/sql/test_ddl_lock_waits.py`.
