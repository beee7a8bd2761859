# SUBSTRING FOR a parameter and two catalog queries were refused

**Found by** an independent tester of clients (a model).

| Statement | Error | Cause | Fix |
|---|---|---|---|
| `substring(text FOR $1)` | 42601 | [The refusal of `INTERVAL $1 MINUTE`](interval-parameter-loses-unit.md) took every cast without a location for that form. The grammar also adds one here. | The type name must have a location. |
| `pg_get_viewdef('name')` | 22P02 | Only the overload for an OID existed. | One for `text`. |
| pgjdbc's query for the columns of procedures | 42703 | The empty `pg_proc` lacked three columns. | They exist. |

**Still open.** The grammar of libpg_query refuses `(… LIMIT 2) OFFSET 1`. A date beyond the range of `timestamp` gives 22008 when it is compared with one.
Both are expected failures in `tests/sql/test_known_differences.py`.

**Test.** `tests/sql/scripts/client_calls.sql`.
