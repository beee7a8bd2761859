# A member with slow reads delayed requests without end, and the healthy spare did not replace it

**Found by** independent testers of durability and of histories (models).

**How it showed.** The standby's reads took 800 ms, which is below `disk_timeout`, and the data exceeded the buffer pool. `SELECT 1`
took 3.2 s in the median, and no role changed in 40 s. A primary whose reads took 1.5 s also kept its role.

**Cause.** A standby whose apply queue is over 50 ms old holds up every request, but a member counted as slow only for its WAL syncs
and round trips.

**Fix.** While its apply queue is that old, a follower also reports for how long its disk has not answered, up to the age of the queue.
The existing rule then compares it with the spare. The age alone was rejected without being built: a bulk load raises it on a healthy
standby that is a little slower than the spare.

**Result.** From 10 s after the fault, the longest `SELECT 1` took 0.07 s, in one run.

That first fix left the primary out. Every node now also reports reads that its disk has not answered for half of `failure_timeout`.
Shorter waits do not count, because a primary reads with a deeper queue than its followers.

**Test.** `test_member_with_slow_reads_is_replaced` in `tests/fault/test_slow_members.py`.
