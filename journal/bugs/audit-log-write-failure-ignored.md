# Audited statements committed without an event when the log's disk was full

**Found by** an independent tester (a model).

**How it showed.** 100 audited DELETEs committed, and 15 had an event.

**Cause.** spdlog's sink for standard error ignores the result of its write.

**Fix.** The servers have a sink that throws, and ends an incomplete line before the next one. The statement then fails with 53100 or 58030 before it runs.

**Cost.** Audited statements fail while the primary's log is full, also `COMMIT` and `ROLLBACK` if `misc` is selected. Login events are still queued, so they are lost then.

**Test.** `test_statement_does_not_run_if_its_event_cannot_be_written` in `tests/sql/test_audit_completeness.py`.
