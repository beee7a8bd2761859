# A node with a stalled disk was ready, was never replaced, and made `backup` hang

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `/ready` and `holdfast status` reported health although the spare could not be admitted, or commits hung. A pair without a spare refused
commits beside an idle node of the pool. `backup` repeated empty pieces without end.

**Cause.** Only the role changes looked at the disk's wait time. The node still answered, so everything else took it for healthy.

**Fix.** Beyond `disk_timeout`, a node is neither ready nor in sync, and the wait counts as silence for its replacement. `backup` gives a node 15 s without
progress and then tries the next. `promote`, which also waited without a limit, fails after 10 minutes.

**Tests.** `tests/fault/test_stalled_nodes.py`.
