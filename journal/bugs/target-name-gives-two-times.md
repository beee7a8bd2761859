# `--target-name` restored the pairs of a database to different times

**Found by** an independent tester (a model).

**How it showed.** One pair had expired the earlier point of a name, and the other's archive ended before the later one. Half of a transfer was missing.

**Cause.** Each pair resolved the name alone.

**Fix.** A restore also reads the other pairs' points of that name. One at a time that its own archive does not cover makes the name ambiguous. `cluster start` compares only its sources, because the first version refused a name that an unrelated database had used too. Pairs at different URLs cannot be compared.

**Test.** `test_name_that_the_pairs_resolve_to_different_times_is_refused`.
