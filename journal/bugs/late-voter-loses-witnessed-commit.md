# A voter that returned late lost the evidence of a missing commit

**Found by** two independent testers (models).

**How it showed.** Both members returned to snapshots while the only witness of a later commit was down. The pair resumed and committed
once. When the witness returned, as an arbiter or a spare, the pair kept serving without the commit, and the evidence was gone.

**Cause.** A voter kept the highest position that any node had told it. The new history had a higher epoch, so the first request
replaced the witnessed commit. Only the voter's first reply had it, and the members looked at the latest one.

**Fix.** A voter moves its last commit to a later epoch only if the request has an epoch history that contains that commit, or if a
forced promotion has given it up. The history is sent only to a voter that has reported an earlier epoch. The evidence thus stays on
the voter's disk until an operator acts. A spare whose log holds such a commit, without its publication, refuses to truncate it.

Recording each voter's first reply would have stopped the members once, but their restart would have forgotten it.

**Cost.** The replication protocol has version 5.

**Tests.** `OldDisksTest.LateArbiterKeepsItsWitnessedCommitThroughReboots`, and `LateArbiterAdvancesToTheCommitsOfLaterEpochs` for
the ordinary case.
