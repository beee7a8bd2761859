# Open: small differences in transaction modes and portals

**Found by** an independent tester of clients (a model), against PostgreSQL 15. No fix was built for any of these, for lack of time. The
last column comes from reading the code.

| symptom | cause, and what a fix needs |
|---|---|
| `READ UNCOMMITTED` is shown as `read committed`. | The parser and the setting map it to that level. It needs a fourth level, and a review of each comparison of levels. |
| `SHOW transaction_deferrable` gives 42704. | The parser drops `DEFERRABLE`. A constant would be a wrong answer, so the transaction needs a mirrored field. |
| A failed portal gives 34000, not 25P02. | The error closes it. It needs a failed state that survives `ROLLBACK TO`. |
| `COPY (SELECT $1) TO STDOUT` starts, instead of 42P18. | Its query is bound like any other. Rejecting it would break programs that rely on it. |
| `DISCARD ALL` after a query in a pipeline is accepted. | Only blocks and scripts are rejected. The same compatibility concern applies. |
| `SET CONSTRAINTS` outside a block gives no warning. | It runs in the SQL layer, and the warning belongs to session commands. |
| `TRUNCATE` with pending deferred checks is accepted, instead of 55006. | Kept for compatibility. It commits no violation: it also empties every referencing table, and the check of a row in a replaced tree validates the whole table. |

**Tests.** Expected failures in `test_known_differences.py` and `test_transaction_commands.py` of `tests/sql`.
