# A forced promotion or a restore left a transaction across pairs half committed

**Found by** an independent tester (a model).

**How it showed.** A journey sold a seat on each of two pairs. One pair lost both members, and its spare was promoted. One seat was sold and the other free, without an error.
`database create --restored` likewise joined pairs of two different backups.

**Cause.** The only trace of a commit across pairs was the coordinator's decision, which is erased after 20 s and names no table. A participant kept nothing.

**Fix.** The coordinator and each participant that may have writes commit the same *ledger entry*: the transaction's id and the trees that it wrote on both. A task replaces entries by sums for each
coordinator, participant and table, so the ledger does not grow with the transactions. A promoted or restored pair compares these sums with every other pair before it serves. It first waits for prepared
branches, and for each commit that was in progress, which may hold a vote that it has lost. A difference names the tables, and lasts until `holdfast_accept_lost_rows()`. The pair then adopts the others' sums.

What the survivors can prove is repaired: a branch whose coordinator has lost the decision commits if another participant has a committed entry, and otherwise rolls back.

**Rejected.**

- The highest timestamp or LSN that each pair has seen of another. A log's last timestamp may belong to a discarded commit, and the value in a reply is only an upper bound, so a consistent restore could be refused.
  Sums of sets need no order, and also compare two pairs that have both lost commits.
- A copy of each branch's rows on another pair, to redo them. The lost local commits that those rows depend on would still be missing, and every commit would carry its rows twice.
- Letting `holdfast_repair_pair` accept the loss. It runs for copied tables, and would then hide the distributed rows.

**Wrong guess.** Row ids seemed to need a gap after a promotion. They do not: the pair that stores a row numbers it, also in a move.

**Still open.** The error names tables and not rows. Pairs that were restored to different times with no commit across pairs between them are not told apart; no transaction is partial then. Commits of 0.3.0 have no entries.

**Cost.** One more write for each writing participant, on both sides, and its compaction. A promoted pair now needs an answer from every pair, not one.

**Test.** `tests/distributed/test_partial_commits.py`, `test_pairs_of_different_backups_are_refused`, and `LedgerComparisonTest`.
