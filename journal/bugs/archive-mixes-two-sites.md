# A restore gave the data of a drill copy, or of a deposed site

**Found by** an independent tester (a model).

**How it showed.** With both sites on one URL, a restore of the source's id exited with 0 and had the other pair's rows. That pair's expiry could also remove the source's archive.

**Cause.** The pairs share a data id, so their timelines counted as one history, in the order of epochs that each site raises independently.

**Fix.** Each timeline has an `origin` object with its pair's id. The first pair keeps the data id as its id in the archive. A pair that finds another's origin adds its pair id to the names of its timelines, and has that id. Timelines without that object count as the first pair's; a restore refuses them if an earlier one ends later than the newest.

Overlapping times alone cannot tell the pairs apart: a source that is lost before its drill copy is archived looks like a predecessor.

The first version kept the second id only in `origin`. A further tester (a model) removed that object and got the drill copy again, and one damaged `origin` blocked the restores of every pair. Restores no longer read it.

**Cost.** After a change of site, a restore from a shared URL needs `--source`.

**Test.** `test_pairs_of_two_sites_are_different_sources`.
