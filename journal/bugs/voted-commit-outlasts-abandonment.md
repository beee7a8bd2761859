# A commit that has a pair's vote succeeds after that pair's abandonment

**Found by** an independent tester (a model).

**How it showed.** A participant voted, and the coordinator's deferred check then waited for a lock. The participant was abandoned meanwhile. `COMMIT` succeeded after `holdfast_abandon_pair` had returned, without that pair's rows.
The final state equals that of a commit just before the abandonment. It also happened if the pair's nodes were off.

**Cause.** `check_participant_membership` ran before the votes were requested, and not again before the decision.

**Fix.** The coordinator repeats the check just before it writes the decision, and fails with 40000. The read takes no lock, and a commit that a new primary has inherited skips it. A commit across pairs reads one more catalog entry, which was not timed.

**Still open**, without an attempt.

- A transaction with DDL commits during the 5 s in which the pair stops committing, because the abandonment gate exempts changes of the catalog. The abandonment then gives up its rows on that pair, like all earlier ones.
- By reading, the check and the commit record are not atomic. A commit that waits after the check, for a standby for example, can still end after the abandonment.

**Tests.** `test_commit_with_an_earlier_vote_fails_after_the_abandonment`, and the expected failure `test_transaction_with_ddl_does_not_commit_during_the_abandonment`.
