# Open: a backlog on a member's link delays commits and large requests beyond 3 s

**Found by** the benchmark of the design peak, and by [an independent check](../independent-check.md) (a model).

**How it shows.** In a pair without a spare, a member resumes after a pause. Commits wait while it catches up, and are refused with 40000 after 5 s. And requests of several MB
take longer beside each other: eight of 3 MB took 6.8 s with 60 Mbit/s to the standby.

**Cause.** A commit needs two copies, and a reply needs the standby to have its request's effects. So both wait for the backlog, which a link of finite bandwidth cannot
move in a fixed time. The second case took about twice as long as its 24 MB alone need.

**Why it is not fixed.** Committing on one copy would lose commits at the next failure. Refusing writes while a member is paused, or refusing large requests, would only turn the wait into an error.
[The rejoin](../rejoin-and-stream-size.md) and [the transfer of large values](../large-values.md) have been shortened, which moves the limit but does not remove it.

A review (a model) checked the two tests against their links. The first needs 6.4 s for 8 MB at 10 Mbit/s before a standby has the stream up to the commit, and the refusal after 5 s is the promised behaviour.
The second needs 3.2 s for 24 MB at 60 Mbit/s even if each byte crosses once. So neither can meet 3 s while the stream is one sequence. Only the factor of two in the second is avoidable.

**Tests.** Both tests in `tests/fault/test_saturated_link.py` are expected to fail.
