# Spilling, and cursors that have spilled

## Problem

A sort or hash table above `statement_memory_limit` failed with 53200. A paused cursor mirrors its buffers, so moving them to a file raises the
question of what the standby continues from.

## Options

| Option | Why not, or what it costs |
|---|---|
| Mirror the file | Gigabytes on the stream that every commit waits for, for a takeover that rarely comes. Not built |
| Fail the cursor at a takeover | Breaks the guarantee |
| Run the query again on the new primary, and skip the returned rows | Chosen. Costs nothing until a takeover, and then one execution |

The order of rows must then depend only on what is mirrored: the plan, the snapshot and the work size. So a hash table spills at a size computed
from those, and the work size is stored with the cursor. A sort may spill at any time, because its merge is stable. When the node is short of
memory, a hash table also spills early. Such a query counts as one that cannot be repeated. A repetition never spills early: at first it did, and
the cursor then failed with 40001.

A query that locks rows or calls a volatile function cannot be repeated. At its first pause after spilling, it mirrors its remaining result.

Sorts merge up to 64 runs. Hash joins use 64 partitions, to a depth of 3.

## What failed

- The repeated query set its work size after the operators had started, so set operations, which read an input when they start, spilled at
  another row.

## Windows

Window functions read each partition to its end before returning a row. They now read as far as the frame requires. On 2 million rows, best of 3 on
a loaded machine, in ms:

| Query | Before | After | PostgreSQL 18 |
|---|---|---|---|
| A page selected by `row_number()` | 373 | 0.3 | 0.3 |
| A moving average | 990 | 58 | 127 |
