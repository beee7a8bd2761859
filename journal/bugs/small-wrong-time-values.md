# Wrong values of intervals, time frames and `uuidv7`

**Found by** independent testers (models).

**How it showed.** A RANGE frame over `time` counted the days of its offset. `uuidv7` wrapped around before 1970. A binary infinite interval became
178956970 years. `'5'` for `interval day` became 0 in a record, in JSON and in an array of COPY.

**Cause.** Each lacked its case. Only literals and plain COPY columns gave the type modifier to the parser.

**Fix.** `parse_by_modifier` serves records, JSON and COPY. Still open: a parameter has only its base type, so `$1::domain` truncates a string and
ignores the fields of an interval. Coercing an untyped parameter by assignment did not help, because a prepared statement is resolved again with its
inferred types, and a declared `varchar` must truncate.

**Test.** `tests/sql/scripts/input_modifiers.18.sql`, `ranking_frames.18.sql`, `planner_assumptions.18.sql` and `tests/sql/test_binary_formats.py`.
