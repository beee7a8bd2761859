# pg_dump failed on a distributed table of over 48 MiB

**Found by** an independent tester (a model).

**How it showed.** `COPY TO` got 54000.

**Cause.** A query of all pairs collects their rows before it sends the first.

**Fix.** `COPY TO` of a plain scan runs on each pair in turn, and the request is redirected between them without ending the copy. No rows move between pairs.
Gathering in batches would have needed a position that survives in the query's state.

The first version admitted stable routines. One that needed another pair redirected the statement, which then skipped or repeated pairs; a tester found that. Such queries now gather their rows.

**Still open.** Those, cursors, as with `pg_dump --inserts`, the extended protocol, `HEADER` and the binary format keep the limit.

**Test.** `tests/distributed/test_large_tables.py`.
