# A second promotion forgot an unaccepted loss, or a donated share

**Found by** an independent tester (a model).

**How it showed.** A pair had lost the removal of another, and its map was repaired. After a restore or another promotion, it served half of a transfer. Also, a donor that was promoted while the receiver was still refused returned the receiver's sequence values for good.

**Cause.** The stored report alone showed the loss, and counted only in its own history. The donor had lost the split of its share, found no donor itself, and nothing compared the shares.

**Fix.** A report's losses count until the pair is next verified. An unverified pair removes the other pairs' shares from its own.

**Tests.** `test_loss_outlasts_another_promotion`, `test_donor_that_loses_its_donation_gives_the_share_up_again`.
