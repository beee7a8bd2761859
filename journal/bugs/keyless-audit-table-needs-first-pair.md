# A trigger could not insert into a copied table without a primary key

**Found by** an independent tester (a model).

**How it showed.** Each keyed `UPDATE` outside the first pair failed with 0A000 if its trigger wrote such an audit table.

**Cause.** The insertion asked for the first pair, only to keep the rows in order, and the key for its own.

**Fix.** A step that has been redirected stays. The copies are still equal, but an unsorted query may return such a row after later ones.

**Test.** `tests/distributed/test_key_evaluation.py`.
