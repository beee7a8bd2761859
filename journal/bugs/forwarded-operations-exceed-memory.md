# Notifications for another pair exceeded the node's memory

**Found by** an independent tester (a model).

**How it showed.** One statement on the second pair notified 840 MB, and the primary grew beyond 2.5 GiB.

**Cause.** Only row changes counted toward the 48 MiB of a transfer while they were collected. Other operations were checked after all had been encoded.

**Fix.** Every operation counts when it is added.

**Test.** `tests/distributed/test_forwarded_size.py`.

The first fix also limited the rounds of a shard move, which `test_row_of_50_mib_moves` caught. Those are bounded by their own size, and are exempt.
