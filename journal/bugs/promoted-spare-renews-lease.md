# A promoted spare that could not reach etcd renewed the lease of the pair that it replaced

**Found by** an independent tester of the failover fixes (a model).

**How it showed.** No node reached etcd, but the operator's host did. The members were cut off, and `promote --force` chose the spare. The spare then
reached the standby again, which relayed its lease to the primary. The 20 commits that followed were lost when the spare read the record.

**Cause.** [The lease](cut-off-pair-after-promotion.md) assumes that a spare knows of its own promotion, but the command writes only to etcd.

**Fix.** A node that hears no primary when `promote` inspects it says so in its statuses, and its echoes then renew no lease. That ends with a read of
etcd that starts 2 minutes later.

**What remains.** A tester of this fix (a model) lost 20 commits in 3 of 3 runs with one more fault: the spare misses the inspection for 2.4 s, and the command
then takes its log from the status address, which marks nothing. Refusing to promote a running replica that has not answered the inspection should fix that, and has
not been tried. One case of the test is expected to fail.

The mark is also only in memory. A spare that restarts after the inspection, reads etcd before the command's write and then loses etcd has none.
Neither has one after a command that was paused for over 2 minutes. I have not reproduced either.

**Cost.** For 2 minutes after `promote`, even without `--force`, such a pair needs etcd for its lease.

**Test.** `test_promoted_spare_without_etcd_renews_no_lease` in `tests/fault/test_restart_without_etcd.py`.
