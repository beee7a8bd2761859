# Values on overflow pages were cold after a takeover

**Found by** an independent tester (a model).

**How it showed.** A new primary read all 3,000 pages of a hot set of 8,000-byte rows from its disk, although it had reported a warm
cache. Its count of misses stayed 0.

**Cause.** Residency hints and the count of misses covered only leaves.

**Fix.** The read of a value whose first page is not resident counts as a miss, and sends a hint with its key. Reports and `hot-set`
list the resident values of each resident leaf.

That left two gaps. Values over 4 MiB got no hint, because a follower read each into a buffer. It now loads their pages without a copy. And no hint said that a value is hot, so
a follower's clock dropped all 250 values that the primary kept beside a stream of cold ones. A value now sends a hint when it reaches the highest usage count, as a leaf does.

**Cost.** One more hint for each value that is read three times, and then at most one in each revolution of the clock.

**Tests.** `test_values_on_overflow_pages_stay_cached`, `test_value_of_many_megabytes_stays_cached` and `test_hot_values_stay_cached_beside_cold_ones`.
