# A site that was lost during its promotion deposed the site that had been promoted since

**Found by** an independent tester (a model).

**How it showed.** The second site lost power in the role `promoting`, and the first was promoted by force. On its return the second completed its promotion, and the first site's commits remained only in `superseded-*`.

**Cause.** The sites were ranked by the epochs of their promotions. Those are chosen at the completion, exceed whatever the other site has shown by then, and have a random part.

**Fix.** The command chooses the rank. A switchover takes the successor of the source's. A forced promotion takes at least two more than any that it knows, and at least the time in microseconds, which orders two that could not know of each other. A promotion that sees a higher rank ends. `site promote --force` at a source raises its rank, if the other site is not known to be a replica.

Ending the promotion alone was not enough, because a site may complete it before it reaches the other. A fixed jump for forced promotions would leave two of them to chance.

**Cost.** The record has two more fields, which are 0 in older ones.

**Test.** `test_site_that_was_lost_in_a_switchover_follows_the_later_promotion`, `test_last_forced_promotion_wins_although_the_sites_never_met`.
