# A restarted statement paid for its first attempt

**Found by** independent testers of session continuity and of access control (models).

A new primary keeps the locks and the reserved write sets of an unfinished statement, and runs it again. That had four side effects.

| symptom | cause | fix |
|---|---|---|
| Updates that lock in key order deadlocked. | The restart took a new snapshot, saw a new row with a lower key, and requested it while it held higher ones. | A statement mirrors its snapshot with its locks, and the restart uses it unless it has expired or the plan's definitions differ. |
| An UPDATE that used 60% of `transaction_memory_limit` failed with 53200. | The reserved write sets counted too. | The session mirrors their size, and the limit exempts it. Those of a rollback to a savepoint still count. |
| A waiter lost its place after first trying `SKIP LOCKED`. | The repeated attempt equalled the inherited request, and cancelled it. | A request that does not wait leaves a blocked entry alone. |
| Each takeover added a row to `pg_locks`. | The restart got a new transaction id, and kept the lock on the old one. | It reuses the id of its reserved write sets. |

The snapshot could have travelled with the session's state for free, but the worker knows only the snapshot from before the table locks.
A statement must see what their former holder has committed, so the write thread records it.
`pg_locks` at first took the new record for a waiter; the case of the deadlock showed that.

**Cost.** At `READ COMMITTED`, each statement that writes or locks adds two small records to the stream. This was not measured. The first
attempt still occupied `total_memory_limit`, which [a later fix](restart-doubles-undo.md) ended.

**Tests.** `tests/unit/engine/restarted_statement_test.cpp`.
