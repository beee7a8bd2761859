# `add-pair` ended a database's restorability, and accepted a pair with a replica

**Found by** an independent tester (a model).

**How it showed.** The new pair had no archive, so no later time could be restored. With a replica, `site switchover` took its shards out of the database.

**Cause.** The command looked at neither setting.

**Fix.** It archives the pair like the first one before it joins, and refuses a pair with another site.

**Test.** `test_added_pair_shares_the_archive`, `test_pair_with_a_replica_cannot_be_added`.
