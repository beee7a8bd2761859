# A hash join crashed in a build without optimization

**Found by** `test_database_moves_in_and_out`, on such a build.

**How it showed.** The primary got SIGSEGV in a join of more than 4,096 keys.

**Cause.** The executor and the distribution each defined `holdfast::sql::RowBatch`. The linker kept one copy of their implicit members, so the join used the other's move constructor.
An optimized build inlined it.

**Fix.** The executor's class is `JoinRowBatch`. A search for other such names found `StatementStatistics`, which the planner and `pg_stat_statements` both defined. That one failed to link, and the planner's is now `PlanningStatistics`.

**Test.** The same, on a build without optimization.
