# After a restore of etcd, a pair that had been renamed and then deleted served under its first name

**Found by** an independent tester of the operator's tools (a model), with a generator of renames, deletions and restores.

**Cause.** The nodes' [claims](outdated-directory-names.md) named the second name, as deleted. The snapshot had no pair with that name, so no correction applied.

**Fix.** Such a node renames its own pair to `NAME_outdated1`, if the pair has its data, the claim's time is later, and the directory lacks the deletion that the claim counts.
The pair gets the claim's time, so that the step happens once. The first version gave it the present time. A second tester (a model) showed that a pair whose
deletion had been undone then kept the outdated name, because its members' claims could no longer be later.

**Cost.** None was measured.

**Tests.** `test_pair_that_was_renamed_and_deleted_does_not_get_its_first_name_back` and `test_pair_whose_deletion_was_undone_gets_its_name_back` in `tests/fault/test_outdated_directory.py`.
