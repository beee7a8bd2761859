# The engine with 40,000 sessions and 20,000 transactions

## Problem

All earlier tuning used 256 clients without think time. At the peak's session and lock counts the
engine thread took 20 to 27 µs a statement, and its profile had other leaders: the lock index with the
`memcmp` under it (about 20%), and lookups of a session's state in four containers.

## Method

`bench/engine/engine_benchmark` runs the booking mix through the engine alone, with 40,000 sessions and
a think time counted in statements, which gives 19,800 transactions and 3,500 waiters at any speed. Its
time varied by a factor of 1.5 between rounds on the shared machine, and by 20% on an idle one. That is
more than any single change below, so the table gives each change's own symbols as a share of the
`perf` samples, from one profile before and one after. Rows marked * are from a whole node under overload.

| change | symbols | before, % | after, % |
|---|---|---|---|
| Range locks in a B+tree with 16-byte key heads, instead of a treap | `IntervalTree` and all of `memcmp` | 14.3 | 4.7 |
| `SessionMap`: a slot number in the session id indexes the transactions | the map's search | 1.5 | under 0.3 |
| The same for a session's locks | `find_session` | 1.4 | under 0.3 |
| The newest snapshot LSN is counted outside the map | the map | 0.9 | under 0.3 |
| No table lock for a sole query; repeated requests answered from the session's slot | the point lock B-tree | 3.9 | 2.4 |
| Holders of table locks in arrays * | the point lock B-tree and `insert_lock` | 2.5 | 1.1 |
| A session's changes are encoded when its request ends, not when the frame does * | `make_mask`, `find_by_id` | 2.1 | 0.2 |
| Prefetch two sessions ahead, instead of at arrival * | the start of a request, `find_waiter` | 5.7 | 4.1 |

A search of the treap had about 18 levels, each with a miss for the node, one for its key and one for
the furthest end. The B+tree has four levels, of which the upper two stay in the cache.

## Wrong guesses and failures

- Prefetching a session when its request arrives works only while the queue is short. Under a backlog
  the lines were evicted before the task started, so overload made each statement dearer, and a node that
  held 47,000 statements/s fell to 34,000 (two runs, the second with a heavier profiler).
- A session was expected to stay cached until the end of its frame, at most 1 ms later. It did not.
- The first rule for sole queries also matched the last query of a longer implicit transaction, which
  must keep its table locks. Review found it, and it now has a test.
- Remapping the program's text onto huge pages gave 13.8 to 19.8 µs against 15.3 to 18.8: no measurable gain.
