# Reading pages that the buffer pool lacks

## Problem

A worker handed each missing page to the write thread, which read it into the pool. With data of ten times the pool, each miss cost two
hand-offs, and a scan replaced the hot pages of the primary and, through the mirrored list of cached pages, of the standby.

## Decision

Once the pool is full, a worker reads a leaf into a ring of its own (`LeafRing`), with Linux AIO, up to 128 at a time. The pool keeps its single
writer. Letting workers insert into the pool would have needed a latch on its table and its eviction, which every cached read would pay for. That
was not built.

## Results

Speed relative to PostgreSQL 18, from one round of `bench/compare` on a loaded machine. The scales differ, so only large changes count.

| Query | Before (scale 0.02) | After (scale 0.25) |
|---|---|---|
| Point reads | 0.28 | 0.50 |
| Reads through an index | 0.25 | 0.98 |
| Full scan | 3.65 | 5.0 |
| Narrow range | 1.07 | 7.2 |
| Wide range | 0.14 | 6.6 |
| Join by key | 0.69 | 2.8 |
| Point updates | 1.79 | 2.1 |

## What failed

A leaf first moved from the ring to the pool after 8 uses, as in the run above. Warm leaves then stayed in rings, which the standby does not know:
its hit rate after a takeover fell from 95.7% to 94.2%, and a scan caused 341 misses on hot rows. A leaf now moves at its second use.
