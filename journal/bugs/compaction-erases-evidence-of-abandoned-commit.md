# After an abandonment, one pair rolled back a commit that another had kept

**Found by** an independent tester (a model), in 2 of 2 runs.

**How it showed.** One participant had committed, and another was in doubt when their coordinator was abandoned. That one could not store its decision for 15 s, and then rolled back.

**Cause.** The first participant compacted its ledger entry as soon as the coordinator was no longer in the shard map. That is right for a drained pair, which outlasts its branches. For an abandoned one, the entry is the only evidence.

**Fix.** Such an entry stays until every active pair has listed its prepared branches without that transaction.

**Test.** `test_evidence_of_a_commit_outlasts_the_other_participant`.
