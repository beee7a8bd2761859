# A forced promotion dropped or revived the last commits of a log, and reported no loss

**Found by** three independent testers of the operator's tools (models).

**How it showed.** After the loss of etcd's data, `promote` said "No acknowledged commit is lost" and dropped 100 of 100 commits, or published one
that had been refused with 40000. It rolled back an acknowledged commit with `--node`, for restored data, and for `superseded-*` files. With a
restored etcd it made the same false report, and a returning member then stopped the promoted pair.

**Cause.** The publication of a commit reaches the disk later than its reply, so the end of a log is ambiguous, and the code had several rules
for it. "Every registered node answers" counted as proof, although a new etcd lists only the nodes that have restarted. A record in etcd counted
as current unless a node contradicted it, and the new epoch then was one that the absent members had used. Equal logs were compared by pointer.

**Fix.** One rule (`failover/forced_promotion.h`): commits are published as far as a record, a restore point or a witness confirms them, and to
the end of the log only if no later epoch can have refused them. The copies of the record in the data directories name the members that must answer
for that, and are now written as soon as a standby is admitted. Every promotion skips the epochs that absent nodes may have used, and the command asks
the nodes of other pairs too. It reads the record again after the survey, because a role change meanwhile looked like a record that etcd had lost.

**What cannot be proved.** With one member and a record, an acknowledged last commit and a refused one under an outdated record look the same, and
neither a snapshot restore nor `--force-new-cluster` reliably changes an id that etcd reports. So the report names the assumption, and
`--restored-etcd` drops it. [A later fix](promotion-trusts-restored-record.md) made the default safe. Files without any record keep their last commits,
and the report says that those may have been refused.

**Wrong guess.** Requiring the record of the log's own epoch failed when the node had already stored a later one. A current etcd lists every node,
so that case needs no stored record.

**Cost.** A spare that is promoted alone rolls back commits whose publication neither it nor a witness has seen. Its report already said `MAY BE LOST`.
Each promotion raises the epoch by about 10^12.

**Tests.** `ForcedPromotionTest`, `OutdatedRecordTest` in the simulator, and `tests/fault/test_promote.py`. Two rows of `ForcedPromotionTest` expected the
faults themselves, and were changed. `PromotionFenceTest.PrimaryStopsFirstAlthoughItsEpochIsHigher` now lowers the promotion's epoch itself, because
the plan no longer produces such a low one.
