# Finding wrong answers with PostgreSQL's regression suite

## Problem

At 08d34a78, 22,026 of 27,042 statements (81.5%) in 109 files of the 18.6 suite gave PostgreSQL 18.6's result or SQLSTATE. Plan text was not compared.
Another 909 succeeded with a different outcome, mostly because an earlier refusal had left the two servers with different data.

## Options

| Comparison | Differing successes | Result |
|---|---|---|
| Run each file on both servers | 909 | Refusals hide the wrong answers. |
| Run Holdfast first, and roll back on PostgreSQL what failed there | 377 | Chosen. 147 read catalogs, 104 are accepted only by Holdfast, 81 have other rows, and 45 another message, tag, column type or order of ties. |
| The same with the branch's newest suite | Not counted | It tests fixes made after 18.6, so the oracle returned wrong joins and crashed. |
| The same on 31 files about routines, ranges, search and user types | 99 of 9,049 | 59 after the fixes in dc89b26c. |

A model classified the differences. Most differing rows are ties in windows, transaction ids and random numbers. The wrong answers were:

- Partitions: a direct write ignored `GENERATED ALWAYS`, a detached partition kept the parent's sequence, and `SET CONSTRAINTS name` missed the partitions' copies.
- Search: a negated phrase matched lexemes without positions. Positions in JSON documents, `ts_rank_cd` and `or` in web queries differed.
- JSON: jsonpath read `1.e3` as a member access and hid invalid patterns. `json_populate_record` discarded a base of another type.
- A view's default on a generated or computed column was ignored, and a `BEFORE` trigger's condition could read generated values that did not exist yet.
- `LOCK TABLE` on a `security_invoker` view needed no privilege on its tables. Every temporary view is one.

After the fixes, only 15,646 statements of the 109 files were compared again. The [known issues](../README.md#known-issues) and [sql.md](../docs/sql.md) have what remains.

## What failed

- A partition calls its parent's identity sequence through a default. Adding that default at `ATTACH` changed the next dump, and failed eight round-trip
  tests. It was removed. A complete fix must also hide the default from `pg_attrdef`.
- PostgreSQL 18.6 is no oracle for `ORDER BY` or `DISTINCT` over two aliases of one grouping key: it treats them as one column. The tests sort the rows' text.

## Fuzzing

Each of 30 targets ran for 70 s under ASan and UBSan at 08d34a78. A jsonpath's normalized text could exceed the depth limit, so that a stored value was
unreadable; input now parses that text too. A number above 2^64 in the fleet directory is converted with undefined behaviour; that is open.
