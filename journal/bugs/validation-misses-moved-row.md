# VALIDATE CONSTRAINT accepted a foreign key that a moving row violated

**Found by** a tester of [the fix that lets writers continue](concurrent-ddl-blocks-writers.md) (a model). That fix caused it.

**How it showed.** An UPDATE moved a violating row to a primary key behind the scan. The key became valid beside an orphan.

**Cause.** The scan read the latest rows while writers ran, and an UPDATE does not check an unchanged foreign key.

**Fix.** Both tables are read as of one snapshot, taken under the locks. That also replaces the repeated lookups that guarded against false
violations. REPEATABLE READ cannot take a new snapshot: it reads the latest referenced rows, and fails with 40001 if a row that seems to violate the
key has changed.

**Test.** `test_validation_finds_a_violating_row_that_keeps_moving`.
