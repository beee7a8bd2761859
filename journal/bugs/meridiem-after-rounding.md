# `11:59:59.9999999 PM` was stored as noon

**Found by** an independent tester of values and functions (a model).

**How it showed.** A ticket that should expire at the next midnight expired twelve hours earlier. Second 60 had the same effect.

**Cause.** AM and PM were applied to the rounded time, in which the hour had already become 12.

**Fix.** They are applied to the hour as written.

The seeded comparison also showed that PostgreSQL reads `10:30 PM-05` as the morning in a zone named `PM-05`. Holdfast
[now does so too](meridiem-before-offset.md).

**Tests.** `tests/sql/scripts/time_input.sql` and `test_accepted_times_match_postgres`.
