# A routine's SET ROLE and the replication commands left no audit event

**Found by** an independent tester (a model).

**How it showed.** With `pgaudit.log = 'all'`, a DO block became SUPERUSER, and a role created a slot, without an event.

**Cause.** The interpreter runs session commands, COMMIT and ROLLBACK itself, and replication commands have a parser of their own. None of them called the audit log.

**Fix.** They all do, with the class `misc`. `START_REPLICATION` also has the class `read`.

**Test.** `test_session_commands_of_a_routine_are_audited` and `test_replication_commands_are_audited` in `tests/sql/test_audit_completeness.py`.
