# SUBSTRING FOR a parameter and three catalog queries were refused

**Found by** an independent tester of clients (a model).

| Statement | Error | Cause | Fix |
|---|---|---|---|
| `substring(text FOR $1)` | 42601 | [The refusal of `INTERVAL $1 MINUTE`](interval-parameter-loses-unit.md) took every cast without a location for that form. The grammar also adds one here. | The type name must have a location. |
| `pg_get_viewdef('name')` | 22P02 | Only the overload for an OID existed. | One for `text`. |
| pgjdbc's query for the columns of procedures | 42703 | The empty `pg_proc` lacked three columns. | They exist. |
| `has_table_privilege('public', …)` | 42704 | PUBLIC is no role. | The name stands for a role without privileges of its own. |

A tester of limits and privileges (a model) found the last one, and that `pg_get_serial_sequence` answered without USAGE on the schema. It now checks that.

[`(… LIMIT 2) OFFSET 1`](limit-around-parenthesis-refused.md) was fixed later. [A distant date in a comparison](distant-date-comparison-refused.md) is still refused.

**Tests.** `tests/sql/scripts/client_calls.sql` and `test_name_of_a_serial_sequence_needs_usage_on_the_schema`.
