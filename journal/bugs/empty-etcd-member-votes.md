# An etcd member without its data voted, and a pair served without acknowledged commits

**Found by** an independent tester of [an earlier fix](etcd-member-after-forced-cluster.md) (a model).

**How it showed.** One machine was off while 100 rows were committed. A power failure then destroyed a second machine's disk, and the third booted last. The empty etcd member
elected the outdated one. The pair resumed from that record without the rows, and stopped when the third machine returned.

**Cause.** The manual left etcd's settings for the first start in place, so an empty member started again under its old identity.

**Fix.** As that tester proposed, each procedure ends by giving the member the state `existing` and a list with only itself. etcd ignores both if it has data, and otherwise exits.

**Cost.** One more step in the setup and in the upgrade. The program is unchanged.

**Test.** `test_replaced_member_does_not_start_again_without_its_data`.
