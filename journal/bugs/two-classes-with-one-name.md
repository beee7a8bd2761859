# A hash join crashed in a build without optimization

**Found by** `test_database_moves_in_and_out`, on such a build.

**How it showed.** The primary got SIGSEGV in a join of more than 4,096 keys.

**Cause.** The executor and the distribution each defined `holdfast::sql::RowBatch`. The linker kept one copy of their implicit members, so the join used the other's move constructor.
An optimized build inlined it.

**Fix.** The executor's class is `JoinRowBatch`. A search for other such names found `StatementStatistics`, which the planner and `pg_stat_statements` both defined. That one failed to link, and the planner's is now `PlanningStatistics`.

That search missed a third name, `VoterState`, of the failover protocol and of a branch's vote. UBSan found it in the fuzz target `voter_slot`, where one's destructor ran on the other. The second is now `VoteSessionState`.

**Test.** `scripts/check-type-names`, which `scripts/lint` runs, and which fails on the source before the last rename.
