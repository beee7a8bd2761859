# A lost rewrite of a table hid its partly committed transactions

**Found by** an independent tester (a model).

**How it showed.** A forced promotion lost half of a transfer, and a later `ALTER TABLE ... TYPE`. The error named only the definition. Once that was repaired, the pair served the half.

**Cause.** The ledger names trees. A comparison ignored a tree that only one pair had, on the assumption that its rows were gone. A rewrite copies them.

**Fix.** A distributed table whose tree differs between two pairs counts as partly committed. A repeated rewrite makes the trees equal again, so a reported table stays reported until it is dropped or the loss is accepted.

**Rejected.** Naming tables instead of trees in the ledger: it changes stored checksums, and a transaction knows only the trees that it has written.

**Cost.** A lost rewrite or `TRUNCATE` needs `holdfast_accept_lost_rows()` even if no transaction was split.

**Test.** `test_rewritten_table_is_named_until_the_loss_is_accepted`.
