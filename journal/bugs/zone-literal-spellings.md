# Three spellings of a stored time with a zone name changed their values

**Found by** an independent tester of the operator's tools (a model), in a test of the fix that stores such literals with an offset.

**How it showed.** After a change of the zone's rules, a partial index with `'20300101T000000Asia/Almaty'` missed rows, as did one with `Asia\/Almaty` in an array.
And without any change, a view read `'2030-01-01 24:00 Asia/Almaty' IN (last_day, end_time)` with the next day as its date.

**Cause.** The search for zone names took `T000000Asia/Almaty` for one word, and split a name at a backslash. A literal in several comparisons was stored
as its timestamp, in which 24:00 is the next day.

**Fix.** The search also starts after each run of digits near the start of a word, and ignores backslashes. A shared literal at the end of its day is stored with `24:00:00`.

**Tests.** `test_stored_literal_keeps_its_instant_in_any_spelling` and `tests/sql/scripts/time_input.sql`.
