# Many small statements took a node past its documented size

**Found by** a model that measured the [bound on resident memory](resident-memory.md).

**Symptom.** 9,000 sessions each planned a query on a table of 1,600 columns and waited for a lock. With a 16 MB buffer pool and a `total_memory_limit` of
300MB, the documented size is 2,364 MiB. The primary reached 5,332 MiB, and refused nothing.

**Cause.** No limit counts a plan, and the bound never refused a statement of up to 1 MiB. New requests did not wait.

**Fix.** From 1.5 GiB above the two options, each worker starts one request outside a transaction every 5 ms. Open transactions and partial replies
do not wait, because their end frees memory. Waiting until the memory has fallen was rejected: it may belong to lock waiters, whose blocker
needs a request to release them. So the rate alone bounds nothing. From 1,728 MiB, a statement that would wait for a lock or sleep fails with 53200, as does one that
has allocated over 128 KiB.

The same case now peaks at 2,186 MiB. 5,761 statements get 53200, and a small query still runs.

**Followers, replay and checkpoints.** With a 64 MB pool and a limit of 2GB, the documented size is 4,160 MiB. Beside an open UPDATE with 1,235 MiB of undo, the
highest peak of three nodes was 1,887 MiB, also after the standby was killed and rejoined. After all three were killed and recovered, it was 1,972 MiB.

All figures are the kernel's `VmHWM`, from one run each. No cgroup limit was set, so the page cache and kernel memory were not part of the measurement.

**Cost.** One load for each request. The effect on the booking mix was not measured. Past 1,728 MiB, small transactions fail if they meet a lock.

**Tests.** `test_many_small_statements_stay_within_the_bound` and `HeapPressureTest`.
