# An error's context showed a password

**Found by** an independent tester (a model).

**How it showed.** A `CREATE USER` that failed in a routine returned its text in the context. `pg_prepared_statements` showed such a statement too, and `pg_stat_activity` a literal before the word `password`.

**Cause.** Only `pg_stat_activity` hid anything, and only after that keyword.

**Fix.** All three use `hide_passwords`, which also replaces the literals before the keyword.

**Test.** `test_password_is_in_no_error_context_or_prepared_statement` in `tests/sql/test_audit_completeness.py`.
