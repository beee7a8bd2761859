<<<<<<< HEAD
# A hash join crashed in a build without optimization

**Found by** `test_database_moves_in_and_out`, on such a build.

**How it showed.** The primary got SIGSEGV in a join of more than 4,096 keys.

**Cause.** The executor and the distribution each defined `holdfast::sql::RowBatch`. The linker kept one copy of their implicit members, so the join used the other's move constructor.
An optimized build inlined it.

**Fix.** The executor's class is `JoinRowBatch`. A search for other such names found `StatementStatistics`, which the planner and `pg_stat_statements` both define.

**Test.** The same, on a build without optimization.
=======
# Two classes had the name `sql::StatementStatistics`

**Found by** a developer (a model), whose build with unoptimized objects failed to link.

**Cause.** The planner's source of statistics and the statistics of executed statements had the same qualified name, so their destructors had one symbol. The optimized build inlines one of them, and so worked.

**Fix.** The former is `PlanningStatistics`.

**Test.** None. The same build then linked.
>>>>>>> 01530891 (Rename one of two classes with the same qualified name)
