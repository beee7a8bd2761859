# ON CONFLICT DO NOTHING waited for a transaction that only locked the row

**Found by** an independent tester of histories (a model).

**Symptom.** A updates a row, B queues for it `FOR UPDATE`, and C inserts its key with `DO NOTHING`. After A's commit C kept waiting for B, which could
end in a 40P01 that PostgreSQL lacks. A plain INSERT waited likewise for its 23505.

**Cause.** Whoever meets a written entry queues for the key's turn, which keeps inserts and upserts in order. The turn conflicts with row locks.

**Fix.** An insert that will not lock the duplicate, and finds that the writer only updates an existing entry, waits for that transaction outside the queue.
It does so once for a key. If it then meets another writer, it queues as before, because on a hot row it would otherwise never get a turn.

**Second fix.** The insert still waited behind a row locker if the writer had inserted or deleted the key, and after a second writer.
Waking a queued insert at the end of every writer would have covered that, but makes the work for a queue on one key quadratic. Instead:

- The insert also waits outside the queue if a request for a lock is in it. A queue of only inserts and upserts works as before.
- If it then has to queue, it does so with the ticket of that wait, so a later upsert or locker does not pass it.
- If it meets a second writer with a locker behind it, and the key has a committed version, that version is its duplicate. In PostgreSQL the insert races with that writer.
- A writer's rollback to an unrelated savepoint wakes the insert, which had counted that as its one wait. It now compares the transactions.

**Third fix.** The search for a queued locker ended after 64 waiters, so the insert waited for one that was behind more inserts than that. The index of waiters now
keeps turns apart from locks, so one query finds a locker in any queue.

**What remains.** The insert can wait for a locker that is behind a second writer of a key without a committed version. At
`SERIALIZABLE` it has to lock the duplicate.

**Cost.** A later request can pass the insert if it is granted between the writer's end and the insert's next step.

**Tests.** `tests/unit/sql/scripts/duplicate_of_updated_row.txt` and `tests/fault/test_duplicate_waits.py`.
