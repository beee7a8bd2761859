# A spare host handed its role back to a node whose disk was full

**Found by** an independent tester of failover (a model).

**How it showed.** 718 of 725 inserts failed with 53100, although the spare had ample space.

**Cause.** A member on a spare host resigned to any ready node on a dedicated machine, and that node resigned again only after a minute.

**Fix.** The successor needs three times its `disk_reserve`, which is more than makes it resign, or as much space as the member. 0 of 732 inserts then failed.

**Test.** `test_spare_host_keeps_its_role_beside_a_full_node` in `tests/fault/test_fleet.py`.
