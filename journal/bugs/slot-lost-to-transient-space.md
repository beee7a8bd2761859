# One sort, one UPDATE or one damaged byte stopped a replication slot

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A large UPDATE destroyed the slot of a subscriber that was not behind | The space reserved for its undo made every disk low, and a low disk kept only 32 MB of WAL | Slots, archives and replicas lose WAL only if the disk would stay low without the undo, or is below half of the reserve. The UPDATE is refused first |
| A sort that spilled deposed three primaries, and destroyed the slot | Temporary files left twice the reserve free, but ignored the dirty pages and the undo | They leave those too, and a quarter of the reserve for concurrent writes |
| One damaged byte in the primary's older WAL gave every subscriber XX001 | Each reader handled the damage by itself, and only failed | The log remembers the damage that any reader meets. If a slot needs that part, the node gives up its role and copies the data |
| A transaction whose new rows and WAL made the disk low cost every slot its WAL, before it got 53100 | No slot can advance past an open transaction, so a current subscriber looked like an absent one | On a low disk, slots keep four times what open transactions have written, also for the time to read it afterwards |
| (By reading) The stream could not pass that transaction after its rollback | It spills open transactions, and temporary files leave twice the reserve free | Without space, it discards those changes, and reads them from the WAL if they commit |
| (From the manual) A joining node gave up the slots' WAL after eight interrupted transfers | Each transfer started from the beginning | It resumes, and has no limit |

Two other rules for the low disk were rejected. Keeping the WAL from the oldest open transaction lets one forgotten transaction stop all writes. Keeping it for any connected subscriber lets a slow one do that.

**Cost.** Writes can get 53100 while a slot holds that WAL. Commits that wait for a joining node also wait for its transfer.

**What remains.** A node that restarts forgets the size of earlier transactions. A subscriber that is slower than the writers loses its slot at `max_slot_wal_keep_size`, because no commit waits for it.

**Tests.** `tests/logical/test_slot_space.py`, `SlotLogTest` and `TemporaryFileTest.LeavesTheSpaceOfPendingWrites`.
