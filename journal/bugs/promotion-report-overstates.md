# `promote` reported lost commits as kept

**Found by** two independent testers (models).

**How it showed.**

1. "Those acknowledged before TIME are kept" named the time of an arbiter's reboot, although the promoted spare lacked an earlier commit.
2. "No acknowledged commit is lost" for a former only member, which had admitted a standby and then lost power. The two other nodes had
   taken over and committed 100 rows.
3. With both former members present, the command did not ask to fence the nodes of the pool, which were serving. Two primaries sold one seat.

**Causes.** Every successor of a record got a new `write_time`, but most keep `start_position`. And the plan assumed that the logs of the
last members show any later epoch. An admission starts no epoch in a log, and the voters can choose a record whose proposer loses
power before it has synced anything.

**Fix.** `write_time` changes only with the epoch or the start position. Without a quorum, the report excludes a loss only if at most
one possible member's log is missing, because each commit is in two logs. Every silent node of the pool then has to be fenced.

A rule on the members' accepted proposals was rejected: a proposer need not be in the quorum that chooses its record.

**Cost.** More reports say "MAY BE LOST", and `--powered-off` needs more names.

**Tests.** `OldDisksTest.ChangeOfVotersKeepsTheTimeOfTheStartPosition` and
`ForcedPromotionTest.LogsOfTheLastMembersProveNothingBesideTwoMissingLogs`.
