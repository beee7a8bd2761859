# A confirmation applied to nodes that started after it

**Found by** an independent tester (a model).

**How it showed.** A truthful `confirm-recovery` started no recovery, because a member was absent. That member later returned from a
snapshot. The pair resumed at once without the spare, which had the last commit.

**Cause.** The confirmation was a flag, which only the next record cleared. The operator had vouched only for the running nodes.

**Fix.** A node stores the name and the continuity id of each voter that answers at the confirmation. The confirmation lapses when any
other voter answers, a ballot under it ignores such votes, and a recovery does not use it while such a peer is heard.

**Cost.** The operator repeats the command if a voter starts between it and the recovery, and that does not complete a quorum.

**Test.** `OldDisksTest.ConfirmationDoesNotCoverAMemberThatReturnsLater`.
