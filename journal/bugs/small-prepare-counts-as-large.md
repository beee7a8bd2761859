# A small `PREPARE TRANSACTION` failed while ordinary commits succeeded

**Found by** a reviewer (a model), as a regression of the fix that lets prepared transactions end at the memory limit.

**How it showed.** Open transactions held seven eighths of `total_memory_limit`. An insert committed, but preparing the same insert gave 53200.

**Cause.** Every `PREPARE TRANSACTION` counted as a large consumer, whoever held the memory.

**Fix.** It is refused only if prepared transactions, with the new one, hold over half of the limit. Other consumers end without an operator.

**Cost.** Above seven eighths of the limit, each `PREPARE TRANSACTION` visits all prepared transactions, of which there are at most 65,536. This was not measured.

**Test.** `test_small_transaction_is_prepared_while_others_commit`.
