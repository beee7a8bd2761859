# After a clock correction, a returning spare reverted a rename

**Found by** an independent tester of the operator's tools (a model), in [the nodes' corrections of names](outdated-directory-names.md). No release had it.

**How it showed.** A pair was created with a clock that was an hour ahead. While its spare was down, it was deleted, created again from its nodes, and renamed.
The spare returned and renamed it back, which ended its sessions.

**Cause.** The deletion erased the pair's name time, so the later name got an earlier one. A node restored its claimed name by the times alone.

**Fix.** It does not restore a name that the directory has released more often than its claim says, because the directory is then the later of the two.

**Test.** `NameClaimTest.NameThatWasReleasedAfterTheClaimIsNotRestored`.
