# A commit that has a pair's vote succeeds after that pair's abandonment

**Found by** an independent tester (a model). **Open.**

**How it showed.** A participant voted, and the coordinator's deferred check then waited for a lock. The participant was abandoned meanwhile. `COMMIT` succeeded after `holdfast_abandon_pair` had returned, without that pair's rows.
The final state equals that of a commit just before the abandonment. It also happens if the pair's nodes are off.

**Cause.** `check_participant_membership` runs before the votes are requested, and not again before the decision.

**Attempts.** None. Repeating the check just before the commit record should fix it.

**Test.** `test_commit_with_an_earlier_vote_fails_after_the_abandonment`, an expected failure.
