# A confirmation of old disks left half of a transaction across pairs

**Found by** an independent tester (a model), in 2 of 2 runs.

**How it showed.** Both members of one pair returned to snapshots, and reported "old disks". After `holdfast confirm-recovery`, the database served half of a transaction and different copies of a table, without an error.

**Cause.** A confirmed recovery continues the pair's history. Only a new history makes the pair compare itself with the others.

**Fix.** The command refuses for a pair of a distributed database that reports old disks, and names `promote`. Letting the recovery itself start a history would change the failover protocol, and was not tried.

**Still open**, by reading. A confirmation that the members ask for with another cause, such as an absent spare, also skips the check of generations. It is then a false statement that no disk was restored, which the manual excludes.

**Test.** `tests/distributed/test_old_disks.py`.
