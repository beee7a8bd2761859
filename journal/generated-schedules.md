# Generated schedules of concurrent sessions

The generated SQL ran in one session, so it missed every bug in [row identity](bugs/row-identity.md), the
[recheck](bugs/incomplete-recheck.md) and [foreign key scans](bugs/foreign-key-scan-missed-moved-rows.md).
`tests/sql/test_generated_schedules.py` lets three sessions delete, reinsert, exchange and move the keys of about ten rows.

## Comparing two servers that wait differently

PostgreSQL visits rows in heap order and Holdfast in key order, so a waiting statement holds different rows on each, and a second waiter
makes the outcome a race.

| Option | Result |
|---|---|
| Stop comparing at the first different wait | Not built: the interesting steps come after a wait |
| Fixed scripts with one holder and one waiter | Those are the transcripts; they lack changes *during* the wait |
| Each statement in a savepoint, one waiter at a time | Chosen. A statement that would wait besides, or on one server alone, is cancelled and undone on both |

Of a seed's roughly 450 statements, about 360 are compared at once, 35 after a wait, and 50 are undone. So the test checks answers, and not
which statements wait. A second test runs on Holdfast alone, at all three levels and with any number of waiters. It checks indexes, foreign
keys, that no result repeats a row, and that each row's counter equals the committed updates that returned it.

The program of c5539ba failed 11 of the 16 default cases. With the fixes above, 9 of 160 further cases failed, all through
[cursors that locked unfetched rows](bugs/cursor-locked-unfetched-rows.md).
