# A time in MSK was an hour late in the hour that Moscow skipped in 2011

**Found by** an independent tester of clients (a model).

**How it showed.** `2011-03-27 02:30 MSK` was 23:30 UTC, and 22:30 UTC in PostgreSQL.

**Cause.** Since 2011 the abbreviation stands for the zone Europe/Moscow, in which a skipped time takes the earlier offset. PostgreSQL takes the abbreviation's meaning after the change.

**Fix.** In input with that hour, MSK is +04. My first version put the rule into the lookup of zones, and a tester of the fix (a model) showed that `date_trunc`
then used the fixed offset for the truncated time too.

**Still open.** `AT TIME ZONE 'MSK'`, `make_timestamptz` and the input `01:59:60` take the earlier offset for that hour, which is an expected failure in `tests/sql/test_known_differences.py`.

**Test.** `tests/sql/scripts/time_input.sql`.
