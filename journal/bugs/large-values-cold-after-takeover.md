# Values on overflow pages were cold after a takeover

**Found by** an independent tester (a model).

**How it showed.** A new primary read all 3,000 pages of a hot set of 8,000-byte rows from its disk, although it had reported a warm
cache. Its count of misses stayed 0.

**Cause.** Residency hints and the count of misses covered only leaves.

**Fix.** The read of a value whose first page is not resident counts as a miss, and sends a hint with its key. Reports and `hot-set`
list the resident values of each resident leaf.

**What remains.** Values over 4 MiB get no hint. No hint says that a value is hot or evicted, so a follower's clock may drop one that the
primary keeps.

**Test.** `test_values_on_overflow_pages_stay_cached`.
