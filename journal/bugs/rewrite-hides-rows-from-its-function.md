# A function in ALTER TABLE read the table as empty

**Found by** the author of the guard against nested DDL (a model), in a comparison with PostgreSQL.

**How it showed.** `ADD COLUMN ... DEFAULT get_max()` stored NULL in every row, and `USING count_rows()` stored 0, if the function read that table.

**Cause.** The rewrite stored the definition with its new, empty trees before it evaluated the conversions.

**Fix.** While a conversion that calls a routine runs, the catalog has the table's old definition. A write to the old tree would be lost, so the rewrite
compares a hash of its rows before and after, and fails with 55006. The same comparison with PostgreSQL showed that `DROP SCHEMA ... CASCADE` could drop a
domain before the table that uses it, and then fail with 0A000. Types are now dropped last.

The test of a partitioned table then crashed the primary: the function read a parent with the new columns, and a partition with the old ones. The
binder now gives 55006 for such a hierarchy, where PostgreSQL reads the old rows. Storing the old definitions of all members would take quadratic time.

**Cost.** Two more scans of the table for such a rewrite.

**Test.** `tests/sql/scripts/routines_in_rewrites.18.sql`, and `test_rewrite_refuses_the_write_of_its_function`.
