# Which keys a serializable list query locks, and in which order

## Lists of rows

`(train, seat) IN (…)` is an OR of ANDs. Up to 32 branches got a scan each. Beyond that, each column got its
own list, and the scan visited and locked their cross product: 1,089 rows for 33 pairs.

| Option | Result |
|---|---|
| More branch scans | Not built. Each filters out all earlier branches, which is quadratic, and they lock in list order. |
| **Pair the lists in one scan** | Chosen. It locks the listed keys in key order, serves ORDER BY and cursors, and needs no filter. |

## ORDER BY and lock order

A serializable scan locks in index order, below the sort. So `WHERE id IN (1, 2) ORDER BY seat_number FOR UPDATE`
can deadlock with a transaction that locks the same rows singly in the order of `seat_number`.

A first pass without locks could sort the rows and lock them in that order, before the real scan. It was rejected on
paper, because it adds a commoner deadlock. Two transactions run `WHERE status = 'free' ORDER BY price FOR UPDATE`.
One waits for seat 1; its holder sells it; the other then starts and locks seat 2 first. Each now holds a row of the range that the
other must lock. In index order, equal statements never deadlock. [A later fix](bugs/serializable-locks-in-scan-order.md) avoids that cycle.
