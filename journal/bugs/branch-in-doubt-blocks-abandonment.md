# `holdfast_abandon_pair` waited for a branch that only it could end

**Found by** an independent tester (a model), in 3 of 3 runs.

**How it showed.** The lost pair had coordinated a transaction with a query of all pairs, a write of a copied table, or DDL. The abandonment never returned, and delayed other statements of all pairs.

**Cause.** The prepared branch holds the lock on the list of pairs, which the abandonment needs. The participants decide only after the abandonment.

**Fix.** A pair on which a branch of that coordinator holds the lock does not take it. Every other holder has sent work to the abandoned pair, and so cannot commit writes without its vote.

That did not suffice for DDL: the abandonment lists the sequences, and so waits for a prepared change of the catalog. Passing over it would miss a prepared `ALTER SEQUENCE`, and a prepared move leaves the map itself in doubt.
Such a branch now gives 55000 with its name after 10 s, and needs `COMMIT PREPARED` or `ROLLBACK PREPARED`. The gateway also reports a participant's 08007 for a transaction with DDL, which it had ignored; no test shows that.

**Tests.** `test_branch_of_all_pairs_does_not_block_the_abandonment`, `test_branch_that_changes_the_catalog_is_named`.
