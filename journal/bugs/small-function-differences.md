# JSON paths with repeated keys, logarithms near 1, and two valid expressions that were refused

**Found by** two independent testers, of clients and of queries (models).

| How it showed | Cause | Fix |
|---|---|---|
| `'{"a":{"b":1},"a":3}'::json #> '{a,b}'` was NULL | Each step took only the last of the repeated keys | The last complete match counts |
| `ln(1 + 1e-400)` was 0 | The argument was rounded to 300 digits | Within 1e-100 of 1, a series in the exact difference |
| `quote_literal(id)` was refused in an index | It was stable for every type | It has the volatility of the cast to text |
| PostgreSQL's dump of an ordered VALUES list was refused | The list had no name | It is `"*VALUES*"` |

Indexes on the JSON path functions and the logarithms have a new revision.

**Test.** `tests/sql/scripts/function_boundaries.sql`.
