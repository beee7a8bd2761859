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

## At scale, and without hints

`bench/warm-cache --buffer-pool-mib 512 --interval-s 12` read a table of 1.5 GiB from the disk with direct I/O.
These are the hit ratios in the 2 s before a kill and in the second after it, from one run each.

| successor | with hints | `residency_hints = false` |
|---|---|---|
| The standby | 96.38%, 96.64% | 96.51%, 48.45% |
| The former spare | 96.68%, 96.64% | 96.62%, 42.32% |
| A node that restarted two takeovers earlier | 96.55%, 96.40% | 96.73%, 19.22% |

With the default pool of 1 GiB and 3 GiB of data, the same rows with hints were 96.69% to 96.19%,
96.75% to 96.33% and 96.60% to 96.67%.

A joining node gets the list of cached leaves only after the sessions, and at a tenth of the primary's
thread ([takeover-stall.md](takeover-stall.md)).
