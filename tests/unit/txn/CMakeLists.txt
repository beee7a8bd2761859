holdfast_add_test(txn holdfast_txn)
