# Cancelling a task during a disk call blocked the event loop until the call returned

**Found by** an independent tester of histories (a model).

**How it showed.** The primary was killed while an `fsync` of the standby's directory took 4 s. The takeover took 16 ms, but the new
primary then stood still for the rest of those 4 s. With 5 s, commits were refused.

**Cause.** A task unwinds at once when it is cancelled, and a disk call uses the task's memory. So the cancellation waited for the
call, on the write thread. The takeover cancelled the probe that had started the sync. A primary did the same when a follower
disconnected while its WAL or data file was being read.

**Fix.** Syncs, reads and queries of sizes own what they use, and are abandoned. A read goes into a buffer of its disk thread, which
copies it unless the task was cancelled.

Calls that change a file still block their cancellation, because a late write could overwrite what a later one has stored. They are
cancelled only when a node closes its data, and it has no role then.

**Cost.** One more copy of each read, on a disk thread, and up to 1 MiB for each such thread. The time was not measured.

**Tests.** `tests/fault/test_abandoned_disk_calls.py`, and `SystemDiskTest.CancelledTaskDoesNotWaitForAnAbandonableCall`.
