# After DDL, a transaction got no notices from other pairs

**Found by** an independent tester (a model).

**How it showed.** In a migration's backfill, a trigger's warnings arrived only for the rows of the first pair.

**Cause.** The origin dropped the repeated notices of DDL by a flag that lasts for the transaction.

**Fix.** A participant sends no notice while it repeats DDL, and the origin passes on all that arrive.

**Test.** `test_notices_of_each_pair_follow_ddl`.
