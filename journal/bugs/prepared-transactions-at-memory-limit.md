# Prepared transactions that filled the memory limit could not end

**Found by** an independent tester (a model).

**How it showed.** Small transactions were prepared until 53200. After a few more queries, `COMMIT PREPARED`, `ROLLBACK PREPARED` and
`pg_prepared_xacts` gave 53200 in every session.

**Cause.** Each prepared transaction was a small consumer, so together they took the eighth of the budget that is kept for small
statements. The statement cache then exceeded the limit, and the outcome of a decision had to pass the check like any write.

**Fix.** `PREPARE TRANSACTION` is refused from seven eighths of the limit, and a decision skips the check. A branch of a commit across
pairs still counts as small, because its coordinator ends it.

**Tests.** `tests/fault/test_prepared_memory.py`.
