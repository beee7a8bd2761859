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

## Readiness

`/ready` passed as soon as a node had the sessions, once with 27% of the cache. The rolling restart then
handed over to that node, whose reads saturated its disk.

| test for "warm" | verdict |
|---|---|
| Its page count is near the primary's | Never true with overflow pages, which have no hints, or with another page layout |
| Its queue of hints is empty | True before the list has arrived, and never true while the primary keeps missing |
| It has loaded the hints up to the end marker of a whole list (chosen) | Needs two markers in the stream |

The follower asks for a list until it has had a whole one. That also repairs a list that a takeover cut
short, and hints that were dropped from a full queue; both used to leave the node cold for good.

A pair that restarts whole has no primary to learn from, so each warm node saves the list in a file.
Page ids would be smaller and cheaper to collect than keys, but a stale id may name a free page, and
none is valid after a data copy. The reload starts only once there is a standby: it reads pages that no
statement has asked for, and a damaged one would stop the only member.
