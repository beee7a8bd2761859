# SKIP LOCKED and NOWAIT missed a commit on a participant that had been without a primary

**Found by** an independent tester (a model); it was a known issue.

**How it showed.** `COMMIT` returned after a participant had been silent for 5 s. That pair came back without a standby, and after 2.5 s `SKIP LOCKED` passed over the committed row. With an old branch whose coordinator was down, each takeover also delayed every statement by 2.5 s.

**Cause.** One gate delayed all statements behind an old branch, so it needed a timeout.

**Fix.** Only a request that does not wait for locks passes the gate, and only for a branch that has used its table and its shard. `SKIP LOCKED` then waits until the branch ends. `NOWAIT` and `pg_try_advisory_lock` do so if the branch has committed,
and otherwise for 2.5 s, since their failure is true of a branch in doubt. An answer that the commit is in progress exempts the branch for 4 s, no longer for good.

Waiting for each branch of the table was the first plan, but one pair's outage would then stop the seat searches of all others. Waiting at the row would miss an insertion, which a scan under a sort reads from its snapshot.

**Cost.** `SKIP LOCKED` on a shard of a branch in doubt waits for the coordinator, or for `lock_timeout`.

**Test.** `tests/distributed/test_prepared_branches.py`, and `test_commit_is_visible_on_a_participant_that_returns_without_a_standby`.
