# Listeners missed notifications, got earlier ones, or got them out of commit order

**Found by** two independent testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| A new listener missed a transaction whose `COMMIT` was waiting for its sync | It started after the last batch that had a number | It starts before the oldest batch that is still locked |
| `BEGIN; LISTEN` delivered what committed before its `COMMIT` | The position was fixed by the statement | The commit advances it |
| `UNLISTEN` and `LISTEN` in one transaction dropped pending notifications | The second gave the channel a new position | A channel that the transaction began with keeps its position |
| Small transactions' notifications arrived within those of a large one that committed later | Each batch took its number separately, and before the commit record was ordered | Notifying transactions take turns from their first batch to their commit record |

The turn is not a lock of the lock table, which would last until the publication and so serialize the syncs. Its holder waits for no lock,
so it cannot deadlock. Waiting for it counts toward the 5 s without a standby.

Two more cases were found by reading, and at first left open as harmless:

| How it showed | Cause | Fix |
|---|---|---|
| After a takeover or an eviction, a publication had eight commits in the reverse order of their notifications | Voided commit records were appended again in the order of the session ids | When commits are enabled, the transactions that have batches are sorted by their last write set, and append their records in that order |
| A transaction across pairs notified before one for whose row lock its `COMMIT` had waited | The first pair numbered the batch in its vote, before the deferred triggers of the other pairs | While another pair may still wait for a lock, the first pair postpones its vote, and is asked again last |

The batch thus gets its number when the transaction has all its locks, and before it is visible. Numbering it at the branch's commit was rejected:
a transaction that has already seen the coordinator's rows could reach the first pair earlier. The first version aborted both members of the first pair when a
postponed branch was rolled back, because that step suspended after its rollback. `tests/distributed/test_schemas.py` showed that.

**Cost.** Notifying commits wait while another moves its notifications to the ring. A commit whose first pair has notifications or deferred checks has a second round of votes,
if it has a third pair or its coordinator has deferred work. Neither was measured.

**Tests.** `test_notification_order.py` in `tests/fault` and `tests/distributed`.
