# Continuing a query

## Problem

Each FETCH planned its query again from the text, and then continued in one of five ways: by the last key, from saved operator state, from a
spool, by computing a buffer again under saved settings, or from a result that had been stored whole. To get the same plan, it mirrored the
planner's inputs and compared a hash. Only 11 of 23 operators could save their state. That caused 14 bugs, and one wrong answer stayed open:
a locking cursor over recursion, a keyed window, a right or full join or a long series locked ahead, and then returned an outdated row or 0A000.

## Design

An open query owns its encoded plan, every operator serializes its state, and buffered rows are in append-only segments that are mirrored once.
[The executor's README](../src/sql/executor/README.md#pausing-a-query) has the rules. Each FETCH runs the *decoded* plan, also on the node that
made it, so every cursor test covers the encoding.

| Question | Chosen | Rejected, and why (not built) |
|---|---|---|
| Saving and loading | One function for both | Two functions can disagree, as the old ones did about slots |
| A large state between fetches | The primary keeps the executor from 16 KiB on, and shares its segments with the session | Loading at each fetch is quadratic. It had taken [100 to 270 ms for 200,000 rows](bugs/cursor-locked-rows-below-joins.md) |
| A small state | Loaded at each fetch | Keeping every executor costs uncounted memory for each idle cursor, and leaves loading to takeovers |
| A large buffer and a short result | Read ahead by at most the buffer's size | Always mirroring buffers would need 96 MB for the 12 cursors of `test_cursor_memory.py`, whose limit is 64 MB |
| Tables in a plan | Their definitions | Ids would need the catalog of the first step again |
| A set-returning function | Its arguments, time zone and row count | A state for each of six generators, to save time only after a takeover |
| A serializable `SKIP LOCKED` row that moved in its index | The scan remembers that row's key | Spooling the scan's rest cannot be done under `LIMIT` |

## Measurements

Commit 9412dcf9 against its parent, alternately, built with `-O1`, on a 32-core machine with a load average of 70 to 220. Times therefore vary by 25%.

`engine_benchmark DIRECTORY 100 2000 4000 4 3`, in its last round. The figures cover the 15 statements that the mix has for each booking.

| For each booking | Before | After |
|---|---|---|
| Stream bytes | 3,156 in all four runs | 2,997, 2,997, 2,997, 2,987 |
| Engine time, µs | 217, 176, 191, 213 | 229, 208, 180, 193 |
| User CPU time of the whole run, s | 9.0, 7.7, 8.0, 8.5 | 8.6, 8.4, 7.6, 7.9 |

The stream is 5% smaller: a plan's number replaces catalog entries and the search path. The time is unchanged within the noise.

A join of 1,000,000 rows with 200,000 on an unindexed column, through a gateway, in ms:

| | Before | After | PostgreSQL 18, alone |
|---|---|---|---|
| First `FETCH 100`, `FOR UPDATE` | 663, 593, 582 | 92, 80, 93 | 52, 44, 60 |
| First `FETCH 100`, plain | 510, 464, 523 | 325, 259, 342 | 48, 43, 57 |
| Later ones, `FOR UPDATE`, median | 0.7, 0.7, 1.2 | 0.5, 0.5, 1.2 | 0.2, 0.2, 0.2 |
| All rows | 744, 819, 664 | 695, 689, 897 | 815, 701, 980 |
| Their count, which never pauses | 361, 274, 310 | 260, 338, 345 | 182, 197, 222 |

The plain cursor's first fetch is the price of reading ahead: the budget is the hash table's whole memory, not only its rows.

## Costs

- A locking cursor now always mirrors its hash tables. Before, it could build them again while memory was scarce.
- A slow reader of a join holds its snapshot, as that of a scan always did.
- A plan of over 32 KiB is mirrored for each cursor.
- A pause below a join saves all slots, so their values under 4 KiB are mirrored at each fetch.

## Wrong guesses

- A sorted cursor first computed its outputs at each fetch unless they depended on settings. PostgreSQL computes them below the sort, so
  its first fetch reports their errors, and a regression case expected such a cursor to hold their memory. The first fetch now computes them all.
- The plan was expected to enlarge the stream.
