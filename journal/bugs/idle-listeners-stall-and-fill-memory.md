# Idle listeners stalled all requests, and took the memory of small transactions

**Found by** an independent tester (a model).

**How it showed.** With 1,500 listeners of other channels, 300,000 notifications stalled writes for 12 s. Delivering 1.4 MB to 2,000 listeners made one-row writes fail with 53200.

**Cause.** Each listener decoded 128 KiB on the write thread with the priority of a request, and appended it to its reply without a memory check.

**Fix.** A listener that lags yields between batches, like a long statement. A delivery that the budget for replies refuses is repeated at the next hint. A large one is followed by an empty one, because an idle session keeps its last reply.

**Cost.** Every listener still decodes every notification, in the share of long statements.

**Test.** `tests/fault/test_listener_load.py`, for the memory. The stall shows only as time.
