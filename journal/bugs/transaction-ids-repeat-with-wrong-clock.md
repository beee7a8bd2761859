# With a wrong clock, a restored pair reported outcomes for another history's ids

**Found by** reading.

**How it showed.** In a unit test, one backup was restored twice on a clock that showed the same time, and the second pair restarted. It then reported `aborted` for an id of the first pair. By calculation, that happens in about half of the runs if the clock was ahead of the backup's
last recovery, and otherwise in one of about 4,000.

**Cause.** A clock counted as wrong only if it was behind the ids, which follow the clock only at a recovery. The first id had 28 random bits, or 40 on a wrong clock, and a restart declares 2^28 ids as aborted.

**Fix.** At a restore or a forced promotion, a clock is also wrong if it is over 5 s behind the data's last commit. On a wrong clock, the gap is drawn from a 1,024th of the remaining ids, at first about 2^53.

**What remains.** The clock may show a time after the last commit, and within 0.3 s of the time that it showed at a recovery which the data lacks. Two restores of one backup then have equal inputs, so only chance can separate them.
Ids must also ascend over such restores on correct clocks, which keeps the first id near the clock and leaves no room for more random bits. Drawing each first id from 2^53 values would trade this for ids that descend after half of the repeated restores.

**Tests.** `TransactionIdTableTest.SeparatesRestoresOnAClockThatIsBehindTheData`, and the expected failure `SeparatesRestoresOnAClockThatRepeatsALaterTime`.
