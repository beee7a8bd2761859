# Each piece of a large COPY acted as a statement

**Found by** an independent tester (a model) of routines.

**How it showed.** A `STABLE` default of `max(batch) + 1` gave one `COPY` of 3 MB 12 values. A reference to a later row got 23503 in a partitioned table,
and so did a reference that an `AFTER` trigger satisfies.

**Cause.** Each piece is a step with its own view and its own checks. Only a key that referenced its own table id was postponed.

**Fix.** The loader's state keeps the first piece's limit of write ids, which hides the earlier pieces. A check that fails before the last piece is stored,
and runs again [in that piece](copy-checks-after-triggers.md). That stores less than postponing all self-references did. A postponed event keeps the triggers whose
`WHEN` held, which used to be evaluated again.

At READ COMMITTED each piece still had its own snapshot, so a `STABLE` default saw another transaction's later commit. If a default, a check or a trigger calls a
non-volatile routine, the state now also keeps the first snapshot, and each row returns to it. The session pins it, also on a new primary.

**Cost.** Such a `COPY` retains row versions until it ends, as a long `INSERT` does, and gets 72000 if they expire.

**Test.** `tests/sql/test_large_copy.py` and `tests/fault/test_copy_snapshot.py`.
