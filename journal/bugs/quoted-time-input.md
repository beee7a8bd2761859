# Time input refused the quotes around a value

**Found by** an independent tester (a model).

**How it showed.** `to_json(day)::text::date` failed with 22007, and so did a partition bound from `pg_get_expr`.

**Cause.** PostgreSQL ignores such punctuation.

**Fix.** Dates, times and intervals ignore all punctuation but signs and points around their fields. The first fix covered only quotes at both ends. The form `2027.006` still gives
22007. Besides, a domain's unnamed CHECK now gets PostgreSQL's name. The fuzzer of text values showed that the two intervals which encode the
infinities must be refused as text too.

**Test.** `tests/sql/scripts/input_modifiers.18.sql` and `tests/sql/test_rare_values.py`.
