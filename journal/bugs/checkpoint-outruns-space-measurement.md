# A checkpoint filled the disk between two measurements

**Found by** `test_rollback_on_low_disks_keeps_sessions_after_a_rolling_restart`, which failed in 3 of 12 runs on an overloaded machine.

**How it showed.** Another program left 40 MiB, more than twice `disk_reserve`, and a member exited with ENOSPC 200 ms later.

**Cause.** Free space is measured every 100 ms. A checkpoint that is in progress when the space is taken writes more than 40 MiB in that time.
The load only made it likely that the checkpoint after a restart was still running.

**Fix.** A checkpoint and the cleanup of a rollback measure again after each quarter of the reserve that they write.

The test's helper also truncated the file with the simulated capacity before it wrote it, and in between a node would see the free space of the machine.
It now renames a new file. No failure was traced to that.

**Cost.** One `statvfs` call for each 256 MB of a checkpoint, with the default reserve.

**Test.** `LargeMetadataTest.ACheckpointIsAbandonedIfItsSpaceIsTakenBetweenTwoMeasurements`.
