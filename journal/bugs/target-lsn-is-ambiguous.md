# `--target-lsn` restored another timeline's commits, or another frame

**Found by** an independent tester (a model).

**How it showed.** An LSN from before a forced promotion gave commits from after it. The printed position `2/37446` gave frame 32,768.

**Cause.** A new timeline uses LSNs again, and the newest one won. `EPOCH/FRAME` was read as a `pg_lsn`.

**Fix.** A target that an earlier timeline has also reached is refused, and `--timeline` selects one. Text that may be either notation is refused with both meanings, unless it is the end of a frame, as the results of `pg_current_wal_lsn()` are.

**Second fix.** That still misread a printed frame such as 40000. Refusing all such text would refuse up to a fifth of the results of `pg_current_wal_lsn()`, so the notations are kept apart instead:
such a frame is printed with a leading zero, `2/040000`, which no `pg_lsn` has. For the output of earlier releases, the archive decides. `2/40000` is a `pg_lsn` only if the archive has that, and has no frame 40000 in epoch 2.
A `pg_lsn` among the commits of a frame, as a subscriber reports it, silently omitted all of them, and is refused too.

**Third fix.** The archive decided wrongly for a position beyond its end, before its start or in a gap. Now the text is a `pg_lsn` only if the archive excludes the position: by the epochs around that frame, or, beyond its end,
because it has a receipt, which no earlier release wrote. Otherwise both numbers are offered. The cost is that more results of `pg_current_wal_lsn()` without a letter are refused.

**Test.** `RestorePlanTest.ReadsAPgLsnOnlyIfTheArchiveExcludesThePrintedPosition`, `test_printed_position_that_is_also_the_end_of_a_frame_is_refused`, `test_position_among_the_commits_of_a_frame_is_refused`, `test_lsn_of_two_timelines_needs_a_choice`, `test_printed_position_is_not_read_as_a_pg_lsn`.
