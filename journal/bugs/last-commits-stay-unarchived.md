# A switchover of sites, or an orderly stop, left the last commits out of the archive

**Found by** an independent tester (a model).

**How it showed.** After `site switchover` under load, a restore exited with 0 and had 63 of 94 acknowledged rows.

**Cause.** The archiver stopped as soon as the pair was a replica, and its WAL was released. `cluster stop` did not wait for it.

**Fix.** A former source archives up to its last commit, and writes no base. `cluster stop` waits after the gateways have stopped, unless the lag is 3 s or more. A node does not wait by itself, because members that stop at different times would take each other's exit for a failure.

**Cost.** `cluster stop` of an archived cluster waits for a step of the archiver.

**Test.** `test_former_source_archives_its_last_commits_and_no_later_one`, `test_orderly_stop_archives_the_last_commit`.
