# A GRANT or DDL on another object aborted REPEATABLE READ transactions

**Found by** an independent tester of clients (a model).

**How it showed.** The next write of an open transaction failed with 40001 after any change of its role's record, if its search path had a schema other than `public`. So it did
after a new index on a table that it only references, a comment, a new view or a new enum label.

**Cause.** Such a transaction plans with the catalog of its snapshot, and a write required every entry that the plan had read to be the latest.

**Fix.** The changed entries are compared. Comments, dependent views, new labels and additions to a table that the statement neither writes nor locks rows of are harmless.
So is a change of a role whose USAGE on the searched schemas is the same. My first version ignored a new USAGE, and a tester of the fix (a model) showed
that a write then went to the table of a later schema in the path. Any other difference still gives 40001. Planning with the latest catalog was not tried,
because an old snapshot cannot read a newer index or a rewritten table.

Dropping or renaming a column of a table that the write only reads or references still gave 40001. An attempt accepted every change that kept the table's tree, its column types and the
columns that the statement reads. It passed its tests, but was dropped: it replaces a list of harmless changes by a list of harmful ones, and an omission there would turn an error that can be retried into a wrong write.
The list of harmless changes was extended instead, by dropped and renamed columns, defaults, NOT NULL, dropped indexes, foreign keys and triggers.

A rewrite, a rename, a truncation or a new partition of a table that the write only scans still gave 40001, although a query reads that table from the snapshot after any DDL. Such a table is
now exempt from the comparison, unless a foreign key or a partitioning links it to a written table. Those links read the latest rows by the snapshot's definition, so they keep the list.

**Cost.** Each write of such a transaction repeats the comparison.

COPY and cascades make the same comparison. DDL treats every table as written.

**Test.** `tests/sql/test_concurrent_definitions.py`.
