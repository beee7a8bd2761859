# A test's parallel restore into PostgreSQL deadlocked

**Found by** `test_archive[postgres18---jobs=4]`, twice, on a loaded machine.

**How it showed.** `pg_restore --jobs=4` of Holdfast's archive into PostgreSQL 18 failed with 40P01 at `ALTER INDEX ... ATTACH PARTITION` of a subpartition's index.

**Cause.** It is PostgreSQL's. My first guess was a dependency missing from Holdfast's `pg_depend`, but each `INDEX ATTACH` entry has the same four as in PostgreSQL's own archive.
That archive, with a foreign key and a materialized view on the partitioned table, deadlocked in the same way in 1 of 150 restores, with no Holdfast process running.

**Fix.** The test restores into PostgreSQL with one job. Both archives still load into Holdfast with four, which depends on their dependencies.
