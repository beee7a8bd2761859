# `holdfast_abandon_pair` lifted another pair's fence, and lowered `last_value`

**Found by** an independent tester (a model).

**How it showed.** A promoted pair lacked its part of a transfer that the abandoned pair had coordinated, and served without an error. And `last_value` fell behind the rows whose values the abandoned pair had returned.

**Cause.** Only the ledger of the coordinator shows such a loss, and a removed pair is not compared. A pair reported a removal that it had lost, but not one that it received while it was unverified.
An orderly removal hands over the pair's positions in sequences, and this one cannot.

**Fix.** The history of the shard map records such a removal, and the pair reports it as a loss. Every pair advances each sequence to [its bound](lost-commits-repeat-sequence-values.md).

The branches that the abandoned pair had coordinated also stayed prepared for good, because they asked each other only after an answer of the coordinator. A silent coordinator that the history shows as abandoned now counts as one that has lost its decisions.

**Tests.** `test_branches_of_an_abandoned_coordinator_are_rolled_back`, `test_abandoned_coordinator_leaves_a_promoted_pair_refused`, `test_last_value_is_beyond_the_values_of_an_abandoned_pair`.
