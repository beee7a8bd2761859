# A lost pair could not be abandoned beside a joining pair, or beside a second lost pair

**Found by** an independent tester (a model), in 2 of 2 runs each.

**How it showed.** After an interrupted `add-pair`, `holdfast_abandon_pair` asked to repeat or drain the addition, and both need the lost pair. With two lost pairs, each abandonment fails with 40000 on the other.

**Cause.** The abandonment refused a joining pair, because the lost pair may be the donor of its share of the sequences. It also sends its shard map to every other active pair.

**Fix.** The abandonment removes the joining pair in the same shard map.

**Still open.** Two lost pairs need one abandonment for both, and a rule for a transaction in doubt whose only evidence is on the other lost pair. That was not tried. A restore remains.

**Tests.** `test_abandonment_cancels_an_unfinished_addition`, and the expected failure `test_two_lost_pairs_are_abandoned`.
