# The input of a time confused a year with a compact time

**Found by** an independent tester (a model).

**How it showed.** `'2020/01/02 10:00:01'::time` and `'100001-05'::timetz` failed with 22007.

**Cause.** Four or six leading digits were a year if a hyphen followed, and otherwise a time.

**Fix.** They are a year if further fields of a date follow, and a time if only an offset does.

**Failed attempt.** Reading every number after a single hyphen as an offset accepted `'T1000-05'` and `'1000-05:30'`, which PostgreSQL rejects.

**Still open.** A day of the year, a Julian day, `allballs` and `DST` are not implemented, and fail with 22007.

**Tests.** `tests/sql/scripts/compact_times.18.sql`. `test_result_matches_postgres[day_of_the_year]` is expected to fail.
