# DDL on many partitions took quadratic time under its locks

**Found by** an independent tester (a model).

**How it showed.** `ADD PRIMARY KEY` on 2,000 empty partitions took over 20 s.

**Cause.** Definitions are edited through references, so each flush encoded every one that the statement had edited, to find the changed ones.

**Fix.** Each loop over tables has a `CatalogEditor::ReferenceScope`. A definition that was referenced only inside one is flushed once more, and then skipped. The parent, which lists its children, is still encoded for each child: 1,500 partitions took 3.8 s on a busy machine.

**Test.** `tests/sql/test_ddl_on_many_tables.py`.
