# A lost table hid its partly committed transactions

**Found by** an independent tester (a model).

**How it showed.** A forced promotion lost the creation of a partition, and the pair's half of a transaction that wrote it. The error named only the definition. After the partition was dropped, the database served the other half.

**Cause.** The comparison of the ledgers ignored a tree unless both pairs of a link had it. So the promoted pair seemed to have lost no distributed rows, and the other tables were not named either.

**Fix.** A tree counts unless a verified pair of the link lacks it, which means that its table was dropped.

**Cost.** If such a transaction wrote another table, dropping the lost one no longer ends the refusal. It takes `holdfast_accept_lost_rows()`.

**Test.** `test_transaction_with_rows_of_a_lost_table_is_reported`.
