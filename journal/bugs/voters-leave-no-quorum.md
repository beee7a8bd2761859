# The choice of voters left a pair without a quorum

**Found by** two independent testers (models).

**How it showed.** Two of three voters were down beyond `replacement_delay`. The first to return voted for its own removal, which had
been waiting for a quorum, and the pair had none again. Separately, the death of all primaries stopped a pair whose two arbiters were
primaries of two other pairs.

**Causes.** A change of voters had no precondition. Placement ignored which arbiters can be primaries at the same time.

**Fix.** Before each ballot, `change_record` refuses a change after which the voters that answer would be no quorum. That covers
replacements, changes of arbiters and `pool remove`. A pair takes its arbiters from the data nodes of only one other pair, of which at
most one is a primary, and replaces an arbiter to get there. Following the roles instead would change voters at every switchover.

**Cost.** Two arbiters of one pair are often restarted in the same maintenance, which `status --wait` now paces. With three voters, or
where zones leave no choice, a dedicated arbiter is still needed.

**Tests.** `ThreeVoterTest.PendingRemovalSparesTheVoterThatRestoresTheQuorum` and `PlacementTest.AtMostOneArbiterCanBeAPrimary`.
