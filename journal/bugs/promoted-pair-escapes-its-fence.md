# A promoted pair that differed could serve, or seemed to

**Found by** an independent tester (a model).

**How it showed.** A restore to a time after the promotion served two versions of a copied table. `holdfast_repair_pair` with swapped arguments overwrote a healthy pair, after which the promoted one served
beside a third that differed. And `holdfast status` exited with 0 while the pair refused every statement.

**Cause.** A restore skipped the comparison of the shared state, whatever the data had been. The repair accepted any two pairs. Only the log had the verifier's result.

**Fix.** A pair that was unverified in the restored data is compared like a promoted one. An unverified source cannot repair a verified pair. `status` has the field `unverified`.

**Test.** `tests/distributed/test_forced_promotion.py`.
