# A lost add-pair or ALTER DEFAULT PRIVILEGES could not be repaired in the usual way

**Found by** an independent tester (a model).

**How it showed.** After a forced promotion, repeating the statement failed with XX000, and `drain-pair` failed to log in to the pair.

**Cause.** Only a pair without the entry of default privileges allocated an id for it, so the pairs disagreed on the statement's recorded ids. `drain-pair` ran the removal on the removed pair.

**Fix.** The first pair records whether it allocates an id, or else which id the entry has, and the others follow. `drain-pair` asks the pair whether it has a shard map, and otherwise removes it without its help.

If the pair had been given shards, nothing could take them from it. `holdfast_abandon_pair` gives them to the first pair, without their rows. It is a function of its own, so that a mistyped `holdfast_remove_pair` loses nothing.

**Still open.** Repeating a lost `ALTER TYPE ... ADD VALUE IF NOT EXISTS` fails with XX000.

**Test.** `tests/distributed/test_forced_promotion.py`.
