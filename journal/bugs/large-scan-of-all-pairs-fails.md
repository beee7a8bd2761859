# A cursor or a driver could not read a distributed table of over 48 MiB

**Found by** an independent tester (a model); it was a known issue.

**How it showed.** `SELECT * FROM table`, also in the cursor of `pg_dump --inserts`, failed with 54000.

**Cause.** One pair gathered all rows in one request before it returned the first.

**Fix.** A pair pauses a plain scan after a page of at most 4 MiB, and returns its position. The origin keeps the positions in its portal, and asks for the next page when it has returned the last.
Moving the cursor from pair to pair, as `COPY TO` does, was the first plan. A later pair would then see the transaction's writes after `DECLARE`, and a `FETCH` would have to change its pair midway.

**Still open.** A query that sorts, joins, locks rows or calls a routine, a cursor `WITH HOLD`, and `COPY TO` in the extended protocol gather all rows first.

**Test.** `tests/distributed/test_paged_scans.py`.
