# `format` refused a width that is given as an argument

**Found by** an independent tester of queries and DDL (a model).

**How it showed.** `format('%*s', 6, 'A')` failed with 22023.

**Cause.** The parser of the specifiers knew only literal widths.

**Fix.** It reads `*` and `*n$`.

**Test.** `tests/sql/scripts/expression_types.sql`.
