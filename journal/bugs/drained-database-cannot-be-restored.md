# No backup of a database could be restored after `drain-pair`

**Found by** an independent tester (a model).

**How it showed.** `database create --restored --pairs A - B` failed with "map::at", and `cluster start` could not express a removed pair. A database that was restored during `add-pair` could never add or drain a pair again.

**Cause.** The command looked up the id 0 of `-`, and took the pairs' numbers from their order. A joining pair stayed in the shard map without an id by which a command could name it.

**Fix.** Each restored pair reports its number, with `holdfast_pair_number()`, so neither the order nor `-` matters. The command names a missing pair, and cancels the addition of an absent one.

**Test.** `test_restore_after_a_drain_finds_the_order_of_the_pairs`, `test_restore_cancels_an_unfinished_addition`.
