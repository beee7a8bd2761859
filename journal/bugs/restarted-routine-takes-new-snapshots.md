# A restarted routine took new snapshots

**Found by** an independent tester (a model).

**How it showed.** After a takeover, a routine that locks rows in a fixed order got 40P01. One that had released an advisory lock got 40001.

**Cause.** Only the client's statement mirrored its snapshot. A nested statement saw a new row, and requested it while it held later ones.

**Fix.** `SnapshotLog` has an entry for each snapshot of a routine, with a hash of the locks that the step has requested before it. It is mirrored
with the next lock or write. A restart uses an entry only if its own hash is equal, and it has seen no later commit. The routine that starts a REPEATABLE READ
transaction mirrors that transaction's snapshot.

| option | why not |
|---|---|
| Restore only the waiting statement's snapshot | It can miss rows that an earlier statement of the restart has seen |
| Replay by position, without the hash | A restart that takes another path locks another row, and then misses the commit of that row's former holder |
| Keep the entries of a block that was rolled back | Its locks were released, so the first iteration of a retry loop would read stale rows under the locks of the last one |
| Hash the keys that the routine has inserted | A restart generates other keys, so an order with a random key would never match |
| Log the snapshot that a trigger takes in a write list | It precedes the grant of the list's locks. Such an entry gets the snapshot that follows the list |

**A regression.** The first version gave a wrong answer, which a tester of the fix (a model) showed: a routine read `clock_timestamp()` or a sequence, and then counted the rows up to that
watermark. The restart had a new watermark and the old snapshot. Now a scan of a system view or a sequence, and each volatile built-in function that is not listed in
`live_reads.cpp` end the replay. So does `nextval`, unless the release of an advisory lock has it replayed; a further tester (a model) showed a needless 40001 without that exception. Always replaying it would keep more routines on their path, but a restart with other locks would then have a value from before them.

The same tester showed that entries were dropped after 8,192 queries without a lock or a write. They are now mirrored at that point. Reading then showed that a body which was replaced since the first attempt is such a live read too.

**Cost.** At READ COMMITTED each row lock is hashed, and a nested statement that runs before a lock or a write adds 32 bytes to the stream, which count twice
toward `transaction_memory_limit`. Not measured.

## When the replay ends

It ends at another path, at such a read, at DDL or `LOCK`, in a block that has locked rows and fails again, and after 2^18 entries. The triggers of a `COPY` have none. Each of these still gave 40P01.

The new snapshots are correct. The harm comes from the earlier attempt's later locks, which the restart holds while it requests earlier ones. So a statement's routines now have a lock group of their own,
and a restart notes each key that it locks or writes (`LockClaims`). A deadlock through a restart first makes it release the other keys of those groups, which leaves it where a first attempt would be. So does the end of its statement.

| option | why not |
|---|---|
| Replay the clock, sequences and system views | Each source needs its own log, and a value from before a lock can be stale under it. |
| Release at the restart's first new wait | Waiters would get locks that the statement is about to use, also where no deadlock follows. |
| Run the statement again after its 40P01 | The victim may be the other transaction. |
| Tell the step's locks by their position in their group | An image round reorders them. |

**Cost.** Outside SERIALIZABLE, a statement that calls a volatile routine on the write thread or from its top level starts a lock group, and changes a mirrored counter. Not measured.

**What remains.** Nothing is released if the statement has over 131,072 locks or has made 524,288 requests and writes. Table locks stay. A routine that has released an advisory lock, and then loses its snapshots, gets 40001,
because it would read what the lock's next holder has written.

**Tests.** `RestartedRoutineTest`, and `tests/fault/test_restarted_handlers.py`, in which a routine that reads the clock under an advisory lock is expected to fail.
