# Time input refused the quotes around a value

**Found by** an independent tester (a model).

**How it showed.** `to_json(day)::text::date` failed with 22007, and so did a partition bound from `pg_get_expr`.

**Cause.** PostgreSQL ignores such punctuation.

**Fix.** Dates, times and intervals ignore quotes at both ends. Other punctuation, and the forms `2027.006` and `06/Jan/2027:10:00:00`, still give
22007. Besides, a domain's unnamed CHECK now gets PostgreSQL's name. The fuzzer of text values showed that the two intervals which encode the
infinities must be refused as text too.

**Test.** `tests/sql/scripts/input_modifiers.18.sql`.
