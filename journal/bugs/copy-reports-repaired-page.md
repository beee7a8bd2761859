# A data copy reported a page that had been repaired

**Found by** `test_intact_tables_accept_commits_beside_a_damaged_page`, once, at a load average of about 170.

**How it showed.** An only member rewrote a damaged page from memory, admitted a standby, and then gave up its role as corrupt. The standby took over, so nothing was lost.

**Cause.** A copy that had started 16 ms before the repair ended still read the earlier checkpoint, and recorded the same damage again.

**Fix.** The verifier remembers the repaired pages. A transfer's report of one starts a verification instead, which finds any new damage.

**Test.** `DataVerifierTest.IgnoresATransferThatFindsARepairedPageInAnEarlierCheckpoint`.
