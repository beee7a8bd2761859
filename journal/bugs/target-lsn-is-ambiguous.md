# `--target-lsn` restored another timeline's commits, or another frame

**Found by** an independent tester (a model).

**How it showed.** An LSN from before a forced promotion gave commits from after it. The printed position `2/37446` gave frame 32,768.

**Cause.** A new timeline uses LSNs again, and the newest one won. `EPOCH/FRAME` was read as a `pg_lsn`.

**Fix.** A target that an earlier timeline has also reached is refused, and `--timeline` selects one. Text that may be either notation is refused with both meanings, unless it is the end of a frame, as the results of `pg_current_wal_lsn()` are. So a printed frame such as 40000 or 80000 is still misread.

**Test.** `test_lsn_of_two_timelines_needs_a_choice`, `test_printed_position_is_not_read_as_a_pg_lsn`.
