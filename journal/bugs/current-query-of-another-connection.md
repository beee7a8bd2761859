# `current_query()` returned another connection's statement

**Found by** an independent tester (a model).

**How it showed.** In a trigger of an `UPDATE` without a key, the other pairs stored an empty string or an earlier statement of their pooled sessions. `pg_backend_pid()` and `txid_current()` described those sessions.

**Cause.** Calls of other pairs lacked the text, and a pooled session kept its last statement. Only the origin refused the functions that describe one pair.

**Fix.** Operations and votes carry the text, and a session forgets its statement when it gets another connection. If the text is too large to send, `current_query()` fails there with 54000.
`check_route` refuses the functions that describe one pair on every pair, with 0A000.

**Test.** In `test_statement_context.py`: those of `current_query`, and `test_local_function_is_refused_on_another_pair`.
