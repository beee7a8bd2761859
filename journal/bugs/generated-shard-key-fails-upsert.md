# An upsert that generates its shard key fails at random

**Found by** an independent tester (a model).

**How it showed.** `INSERT ... ON CONFLICT` of one row with the key `DEFAULT gen_random_uuid()` or a serial one fails with 0A000 in a fifth of its calls on 3 pairs. So does a routine that inserts such a row and then uses its key.

**Cause.** The step starts again on the key's owner and draws another key there, until it runs out of redirects.

**Fix.** None yet, and none was tried. More redirects would not help with many pairs. In the last attempt, the UUID functions and `nextval` could draw until the own pair owns the value. Earlier draws have chosen that pair, so the rows would stay evenly spread.

**Test.** `test_upsert_may_generate_its_key` in `tests/distributed/test_key_evaluation.py`, an expected failure.
