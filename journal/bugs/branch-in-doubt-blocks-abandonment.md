# `holdfast_abandon_pair` waited for a branch that only it could end

**Found by** an independent tester (a model), in 3 of 3 runs.

**How it showed.** The lost pair had coordinated a transaction with a query of all pairs, a write of a copied table, or DDL. The abandonment never returned, and delayed other statements of all pairs.

**Cause.** The prepared branch holds the lock on the list of pairs, which the abandonment needs. The participants decide only after the abandonment.

**Fix.** A pair on which a branch of that coordinator holds the lock does not take it. Every other holder has sent work to the abandoned pair, and so cannot commit writes without its vote.

That did not suffice for DDL: the abandonment lists the sequences, and so waits for a prepared change of the catalog. Passing over it would miss a prepared `ALTER SEQUENCE`, and a prepared move leaves the map itself in doubt.
Such a branch now gives 55000 with its name after 10 s, and needs `COMMIT PREPARED` or `ROLLBACK PREPARED`. The gateway also reports a participant's 08007 for a transaction with DDL, which it had ignored; no test shows that.

A second tester found two more cases. Without the lock, an open transaction with DDL got the vote of the abandoned pair, whose gate exempts DDL, and was half committed.
The [coordinator's check of its participants](gateway-acknowledges-commits-of-an-abandoned-pair.md) closes that.
And a statement that holds the lock and waits for a row of the branch still blocked the abandonment. With `holdfast.roll_back_in_doubt`, a pair that has any branch of the coordinator now skips the lock.

**Still open**, by reading: a transaction that holds the lock on a pair without such a branch, and waits for one on another pair, blocks the abandonment until it is cancelled.
Never taking the lock would cover that, but would also let every abandonment of a running pair overtake open transactions.

**Tests.** `test_waiter_for_a_branch_does_not_block_the_abandonment`, `test_open_ddl_does_not_commit_after_the_abandonment`, `test_branch_of_all_pairs_does_not_block_the_abandonment`, `test_branch_that_changes_the_catalog_is_named`.
