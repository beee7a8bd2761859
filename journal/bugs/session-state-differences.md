# Five small differences in a session's settings and state

**Found by** independent testers of the clients and of the limits (models).

| symptom | cause | fix |
|---|---|---|
| pgjdbc's `DateStyle=ISO` turned the DMY of `options` into MDY, and so swapped day and month. | Only SET kept the present field order. | Startup parameters do too. |
| A demoted administrator could turn off its statement log. | The check used the role as of the login. | It reads the catalog. |
| `lastval` needed no privilege, and outlived its sequence. | It never looked the sequence up. | It does, like `currval`. |
| `pg_typeof($1)` changed in a takeover. | The plan that Parse made before it had inferred the type also served executions. | A plan serves only the types that it was requested with. PostgreSQL refuses such a statement with 42P08. |
| `RESET ROLE` and `pg_dump --quote-all-identifiers` failed with 42704. | The settings were unknown. | They are accepted. `quote_all_identifiers` has no effect on the server's functions. |

**Tests.** `test_startup_parameters.py`, `test_roles.py`, `test_statement_analysis.py` and `scripts/analyzed_statements.sql`.
