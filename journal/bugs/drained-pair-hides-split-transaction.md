# A promoted pair served half of a transaction whose other pair had been drained

**Found by** an independent tester (a model).

**How it showed.** Pair 2 lost a transfer with pair 3, and the later `drain-pair` of pair 3. The error named only the shard map. After its repair, the sum of the accounts was 100 and not 0.

**Cause.** The comparison of the commit ledgers leaves out removed pairs, and a removal does not hand over the ledger.

**Fix.** A removal changes every pair's shard map, so a pair that has lost a transaction with a drained pair has lost the removal too. It records that as a loss, which outlasts the repair of the map and needs `holdfast_accept_lost_rows()`.

**Cost.** The error names no table, and also appears if no transaction was split.

**Test.** `test_lost_removal_of_a_pair_is_refused_until_it_is_accepted`.
