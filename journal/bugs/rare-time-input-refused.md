# A day of the year, a Julian day, `allballs` and `DST` were refused

**Found by** an independent tester (a model).

**How it showed.** `date '2020-002'`, `date 'J2458851'`, `time 'allballs'` and `timestamptz '2020-01-02 10:00:01 MET DST'` failed with 22007.

**Cause.** The parser had no rule for them.

**Fix.** The two forms of a day are read before the other tokens, if the input starts with one, so no input that was valid takes another path. `DST` adds an hour to a numeric offset or to a fixed abbreviation of standard time.
The first version accepted a time after `J2458851-08`, and a date after `allballs`, which PostgreSQL rejects.

**Remaining.** Such a day in a later field or in the input of `time`, and `DST` before its zone, still fail with 22007, as the manual says.

**Test.** `tests/sql/test_rare_time_input.py`.
