# ALTER TABLE ran each action to its end, in written order

**Found by** an independent tester of queries and DDL (a model).

**How it showed.** A second `USING` read the column that the first had converted, and stored wrong values for good. `ADD CONSTRAINT c …, DROP
CONSTRAINT IF EXISTS c` left no constraint. Two changes of type failed a CHECK on both columns that their result satisfies.

**Cause.** Each change of type rewrote and validated the table by itself, and nothing ordered the actions.

**Fix.** `ddl/table_actions.cpp` binds all conversions to the table as it was, and then runs PostgreSQL's passes. One rewrite applies all
conversions, and constraints are checked after it.

A `USING` may read a column that the statement drops, and dropping a primary key rewrites the table without that column. Instead of delaying
the drop, the conversion reads the original tree, which lasts until the commit.

**Cost.** A statement that adds a column and changes its type fails with 42703, as in PostgreSQL.

**Test.** `tests/sql/scripts/alter_table_actions.sql`.
