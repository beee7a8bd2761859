# Transaction ids

## Problem

When a gateway dies during COMMIT, its clients cannot learn the outcome. PostgreSQL's answer is an id that the client fetches before the
commit. Here a reply waits only for the standby's memory, so an id can reach a client and no disk. After a restart of every node it must
not be assigned again, or the client would read another transaction's outcome.

## Choosing ids

| option | result |
|---|---|
| The transaction's first write id | A recovery reuses the write ids that no disk had. |
| Sync both logs before returning an id, or reserve blocks that way | Without a standby, `txid_current()` would wait and fail. A restore still reuses ids. |
| The epoch in the high bits | Epochs jump by up to 2^40, and two restores of one backup continue from the same epoch. |
| **A counter that jumps at each recovery** | Chosen. |

A recovery skips at least 2^28 ids, far more than flow control lets a WAL lose. That alone covers restarts, provided that the jump is on disk
before any reply, so a recovering primary holds its replies for that one sync.

No rule can separate two restores of one backup, which share all their state. So the jump goes to the nanoseconds since 2025, which outrun any
counter, or by 2^40 to 2^41 if the clock is behind the ids. The first version added nothing random to the clock, and a test with a stopped clock
reused an id at once. With a wrong clock, uniqueness across restores and forced promotions is thus only probable. The price is ids of 17 digits.

That rule failed with a correct clock. A second recovery within 0.5 s found the clock behind the ids, took it for wrong, and jumped 18 minutes
ahead. A forced promotion from an older disk then returned to the clock, below ids that clients had, and their status failed with 22023.

| option | result |
|---|---|
| A larger jump after a restore or a forced promotion | The next one, from an older disk, is below it again. |
| **A lead of up to 5 s is kept, and an id is returned only once the clock has passed it** | Chosen. With correct clocks, every recovery from any state continues above every returned id. The first call after a restart waits for up to 0.27 s. |
| **NULL instead of 22023 once a history was abandoned** | Chosen too, because the abandoned primary's clock may have been ahead. |

## Remembering outcomes

| option | result |
|---|---|
| A row that the transaction writes, as for a session's outcome | A tree write and a later expiry for each id, and a missing row cannot tell "aborted" from "lost". |
| **Two bits for each id, in memory and in checkpoints** | Chosen: 8 MiB for 33 million ids. Zero means unknown, so forgetting any page is safe. |

Pages are forgotten by their last change and not by id, or a long transaction's outcome would be forgotten as it ended. Only a transaction that
asks gets an id; the others pay two lookups in empty maps for each call to the write thread. One with an id always writes a commit record, because
"committed" must not turn into "aborted" after a restart.

After a plain recovery, the open transactions and the skipped ids are aborted: every acknowledged commit is in the log. After a restore or a forced
promotion they may have committed in the part that was given up, so they are unknown. The state stores a hash of the data id and the lineage to tell
the cases apart. A flag from the promoting command would be lost if the node crashed before its first epoch.

The simulator's first checker expected "aborted" after every recovery. It failed after forced promotions, and once when all disks returned to a
state that had every commit but lacked three recoveries. NULL was right both times.
