# The cache of patterns kept 2.5 GB after 31 small statements

**Found by** an independent tester of the limits on patterns (a model).

**How it showed.** Each statement matched a pattern with 2,000 empty captures under `{0,250}`. After their session had ended, the primary stayed at its memory bound, and other sessions got 53200.

**Cause.** The cache weighed a pattern by its states. The tree that divides a match among captures has a node for each iteration of each group, here a million for 500 states.

**Fix.** The weight of a pattern with captures includes its nodes. So each thread keeps at most one such pattern.

**Test.** `test_patterns_with_many_captures_do_not_stay_in_memory`.
