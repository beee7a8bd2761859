# A commit in progress delayed all statements for 2.5 s after a takeover

**Found by** an independent tester (a model), before any release had the code.

**How it showed.** A commit across pairs waited for a lock on its coordinator for over 4 s. A participant's disk stalled, and unrelated statements there took 4.5 s instead of 2 s.

**Cause.** A new primary delays statements until it has had 2.5 s to finish each old branch. It waited that long even if the coordinator had answered that the commit was in progress.

**Fix.** That answer proves that the commit has not been acknowledged, and ends the wait for that branch. It counts only for an old branch and within 2 s of the query, because the commit may be acknowledged during a pause of the process.

[A later fix](skip-locked-misses-an-acknowledged-commit.md) removed the delay of unrelated statements altogether.

**Test.** `test_commit_in_progress_does_not_delay_statements_after_a_takeover`.
