# CREATE INDEX CONCURRENTLY blocked the first pair's writers while another pair built or waited

**Found by** an independent tester (a model).

**How it showed.** One open transaction on the second pair stopped every write of the table on the first.

**Cause.** Each pair completed its index in one step, and then had to keep its `SHARE` lock until the commit of all.

**Fix.** The statement runs in stages (`sql/ddl/index_build_stages.h`). Between two, each pair's session mirrors and pins the snapshot whose rows its index has. Only once all have caught up do they close their gates,
and all open them again if one pair's last round is slow.

| option for the last stage | verdict |
|---|---|
| A `SHARE` lock on all pairs, with a timeout | Transactions across pairs hold one pair's lock and wait for another's, so under load no attempt would succeed |
| The gates alone | The same, with a branch that is prepared on one pair while its transaction waits at another's gate |
| A commit for each pair | The catalogs would differ, also after a failure |
| The gates, after a short pause of all commits across pairs | Chosen, and the only one built. The pause expires by itself, so a failed pair does not prolong it |

**Still open.** In a transaction block, and if the writers of several pairs together stay faster than the build, the last round takes the `SHARE` lock as before. A build in a routine has no stages.

**Cost.** About six more round trips, and the pause.

**Tests.** `tests/distributed/test_index_builds.py`, `test_concurrent_build_that_waits_on_one_pair_blocks_no_other`. `test_cycle_through_concurrent_ddl_is_broken` now closes its cycle with `LOCK`, because a write no longer waits.
