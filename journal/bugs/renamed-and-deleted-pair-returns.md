# After a restore of etcd, a pair that had been renamed and then deleted served under its first name

**Found by** an independent tester of the operator's tools (a model), with a generator of renames, deletions and restores.

**Cause.** The nodes' [claims](outdated-directory-names.md) named the second name, as deleted. The snapshot had no pair with that name, so no correction applied.

**Fix.** Such a node renames its own pair to `NAME_outdated1`, if the pair has its data, the claim's time is later, and the directory lacks the deletion that the claim counts.
The pair gets a time after the claim's, so that the step happens once.

**Cost.** None was measured.

**Test.** `test_pair_that_was_renamed_and_deleted_does_not_get_its_first_name_back` in `tests/fault/test_outdated_directory.py`.
