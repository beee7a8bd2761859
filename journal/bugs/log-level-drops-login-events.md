# `log_level = "error"` removed the login events

**Found by** an independent tester (a model).

**How it showed.** No `failed_login`, `login` or `logout` appeared, while statement events did. A login that the gateway refused, as for an unknown database, had no event at any level.

**Cause.** Those three were ordinary warnings, which the level filters.

**Fix.** `protocol/audit_events.h` queues them whatever the level is. The gateway logs each login that fails before a node could do that.

**Test.** `test_logins_are_audited_at_every_log_level_and_by_the_gateway` in `tests/sql/test_audit_completeness.py`.
