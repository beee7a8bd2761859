# ON CONFLICT DO NOTHING waited for a transaction that only locked the row

**Found by** an independent tester of histories (a model).

**Symptom.** A updates a row, B queues for it `FOR UPDATE`, and C inserts its key with `DO NOTHING`. After A's commit C kept waiting for B, which could
end in a 40P01 that PostgreSQL lacks. A plain INSERT waited likewise for its 23505.

**Cause.** Whoever meets a written entry queues for the key's turn, which keeps inserts and upserts in order. The turn conflicts with row locks.

**Fix.** An insert that will not lock the duplicate, and finds that the writer only updates an existing entry, waits for that transaction outside the queue.
It does so once for a key. If it then meets another writer, it queues as before, because on a hot row it would otherwise never get a turn.

**What remains.** The insert still waits behind a row locker if the writer has inserted or deleted the key, since the order of the queue then decides who gets it, and
after that second writer. At `SERIALIZABLE` it has to lock the duplicate. Waking a queued insert at the end of every writer would cover these cases, but makes
the work for a queue on one key quadratic.

**Cost.** If the writer deletes the row after such a wait began, an insert that queues later can get the key first.

**Tests.** `tests/unit/sql/scripts/duplicate_of_updated_row.txt`, and `tests/fault/test_duplicate_waits.py`, which has an expected failure for a deleted key.
