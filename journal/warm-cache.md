# Mirroring usage counts

The primary first streamed only leaf loads and evictions. A test with 48 MiB of data, a 16 MiB pool and
1,000 hot pages that are only read measured a hit ratio of 96.3 to 96.4% before a takeover, and 93.4 to
93.8% in the 3,000 lookups after it.

The follower had loaded the same pages, but had never seen a hit. All its usage counts were equal, so
as primary it evicted hot and cold pages alike.

| option | outcome |
|---|---|
| A hint for every hit | Not built: a record per page access |
| Report all usage counts periodically | Not built: the cost grows with the pool, also when nothing changes |
| A hint when a leaf reaches the highest usage count | Chosen: 96.1 to 96.4% after the takeover |

While the data fits in the pool, counts never fall, so each leaf sends one such hint. Otherwise a leaf
sends at most one per revolution of the clock. The hint also loads a leaf that the follower lacks,
which a leaf that the primary never evicts had no other occasion to cause.
