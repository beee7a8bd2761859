# A query behind the removal of the last other pair got 08P01

**Found by** an independent tester (a model).

**How it showed.** Queries without a key that waited for `holdfast_remove_pair` failed with "input ends in the middle of a message".

**Cause.** The step had seen two pairs before it waited for the list of pairs. It then awaited the answers of a call that had no target.

**Fix.** The step starts again with the new map.

**Test.** `test_query_waits_for_the_removal_of_the_last_other_pair`.
