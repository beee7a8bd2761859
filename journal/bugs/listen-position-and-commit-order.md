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

Commit records that a change of roles has voided are appended again in any order, and a distributed transaction takes its turn when its
branch is prepared. Such transactions are concurrent, and their notifications stay contiguous.

**Cost.** Notifying commits wait while another moves its notifications to the ring. Not measured.

**Test.** `tests/fault/test_notification_order.py`.
