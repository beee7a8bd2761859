# One damaged page on the only member stopped all commits, although the page was still cached

**Found by** an independent tester of failover (a model), as a reproduction of a known issue.

**How it showed.** The standby returned empty, and a page of one table was damaged on the primary's disk. Every data copy
and backup failed at that page, so the pair never got a standby, although the primary still read all rows from its pool.

**Cause.** The only repair was a copy from another node.

**Fix.** A node that no peer can replace marks the resident page as changed, or the map page, and takes a checkpoint at
once. That also replaces a damaged manifest, or a damaged old version of a page. It then verifies its file again. A node
that a peer can replace still copies everything, because its disk may have more damage.

**Still open: a damaged page that is not cached.** A copy could mark the page as lost, and statements that need it could
fail with XX001. But the only member cannot know that the rows are lost: an absent node may have them, and would be
overwritten by, or continue from, a history without them. So this needs an operator's command, a mark in the stored format,
and a rule for the rollback, purge and replay that need the page. A second look considered doing it without an operator, by storing a valid page of the type "lost" once every
peer has answered without data. That still destroys a page after a read error that would have passed, and overwrites a retired
node that returns with the rows, so it trades a pair that refuses commits for one that can lose them. Neither was built.

A third way needs no mark: copy the damaged bytes as they are. The standby would then count as a full copy although it lacks the same rows,
so it could replace an absent node that has them. If the primary's read error passes, it also accepts a write to that page which the standby cannot apply.
That was not built either.

A review by an independent tester (a model), from reading, found no impossibility in this. Only the rows of a table's page are beyond repair. A secondary index could be
rebuilt from its table, and a page could come from an archive or a backup. The objections apply to automatic repairs, and not to the operator's command. No fix has been attempted.

A further review (a model) agrees: the rows cannot be recovered from any node, but the refusal of commits is no necessity. The smallest complete fix is an operator's command that stores a page as lost,
and XX001 in each reader of such a page, including purge, rollback and replay. Copying the damaged bytes alone would let one statement stop both members in turn. Neither was built.

Two more designs were traced through the code, and not built. A replicated mark on the page's whole tree would keep statements and replay from it, but the cleanup of undo, the reclaimer, the cache warmer and the verifier read pages
on their own, and each would end both members. Cutting the page out of a stopped node's file leaves index entries without rows, and a returning node would continue the same history with other rows, so it must create a new pair, as a restore does.

**Many damaged pages.** A tester of the fix (a model) found that they were repaired one at a time, each after another start of the copy.
After the second repair, the node now reads its whole file without the verification's rate limit, and rewrites all damaged
pages in one checkpoint.

**Cost.** One damaged page takes one more checkpoint and one more start of the copy, and several take a read of the whole file. A backup that finds the damage fails,
and the next one succeeds.

**Tests.** `test_many_cached_pages_are_repaired_together`, and `test_intact_tables_accept_commits_beside_a_damaged_page`, which is an expected failure for the uncached page.
