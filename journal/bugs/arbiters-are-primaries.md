# The loss of all primaries took a pair's quorum

**Found by** the benchmark on separate machines; [the first fix](voters-leave-no-quorum.md) left this part.

**How it showed.** Two pairs without spares have three voters each, and the arbiter of one may be the primary of the other. Killing both primaries then left one voter.
Pairs without spares have three arbiters, which no single other pair can supply.

**Cause.** Placement did not know the roles.

**Fix.** If the quorum depends on the roles of other pairs, the primary asks its arbiters for their roles every 2 s. It replaces them only while the loss of all primaries would leave no
majority, so fleets with a safe fixed choice never change voters at a switchover.

The new unit test also showed that the choice did not reproduce itself: with arbiters from two pairs, each search could swap one. It now starts with the pair that supplies two.

**What remains.** The risk lasts for some seconds after a role change, and for good if the only nodes of the needed zone are primaries. A primary that shares a machine with an arbiter is not counted.

| further option, by reasoning only | outcome |
|---|---|
| Any rule, if the three voters are all that the machines allow | Impossible. The standby alone would be a quorum, and so would the two others, which must survive its loss. |
| Replace the arbiter sooner | It leaves a window, because the other pair's takeover and this pair's change of voters are two decisions. |
| Both nodes of the other pair vote, and the standby has two votes of five | It would close the window, since any quorum without the standby has all three others. Not built: the rule for rebooted voters counts disks, and the model and the record have no weights. |

**Tests.** `test_arbiter_follows_the_roles_of_the_only_other_pair` and `PlacementTest.ArbitersFollowTheRolesIfNoFixedChoiceSurvivesTheLossOfAllPrimaries`.
`test_pair_whose_only_possible_arbiter_is_a_primary_survives_all_primaries` is expected to fail.
