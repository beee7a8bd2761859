# A large INSERT accepted a key that its own function had deleted

**Found by** the author of the guard against nested DDL (a model), in a comparison with PostgreSQL.

**How it showed.** A function deleted a referenced row at the 2,000th row of an `INSERT`. The later rows referenced it, and committed as orphans.

**Cause.** Beyond 1,024 queued checks, a reference is checked at once, in the statement's view. That view hides the writes of its routines, and the
routine's own check had seen only the earlier rows. After a rewrite of the referenced table, the final checks also kept its old tree.

**Fix.** A check is queued if the transaction has written that key or the table's definition since the view was taken, and the final checks
revalidate their tables. Revalidating the definition at each use was tried first. It read the same view, and so changed nothing.

**Cost.** One more lookup for each early check.

**Test.** `tests/sql/scripts/ddl_beside_readers.18.sql`.
