# Each piece of a large COPY acted as a statement

**Found by** an independent tester (a model) of routines.

**How it showed.** A `STABLE` default of `max(batch) + 1` gave one `COPY` of 3 MB 12 values. A reference to a later row got 23503 in a partitioned table,
and so did a reference that an `AFTER` trigger satisfies.

**Cause.** Each piece is a step with its own view and its own checks. Only a key that referenced its own table id was postponed.

**Fix.** The loader's state keeps the first piece's limit of write ids, which hides the earlier pieces. A check that fails before the last piece is stored,
and runs again [in that piece](copy-checks-after-triggers.md). That stores less than postponing all self-references did. A postponed event keeps the triggers whose
`WHEN` held, which used to be evaluated again.

**Remaining.** At READ COMMITTED each piece has its own snapshot, so a `STABLE` default can see another transaction's later commit. That needs a
snapshot pin in the mirrored state of a `COPY`, and was not attempted.

**Test.** `tests/sql/test_large_copy.py`.
