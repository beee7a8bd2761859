# One sort, one UPDATE or one damaged byte stopped a replication slot

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A large UPDATE destroyed the slot of a subscriber that was not behind | The space reserved for its undo made every disk low, and a low disk kept only 32 MB of WAL | Slots, archives and replicas lose WAL only if the disk would stay low without the undo, or is below half of the reserve. The UPDATE is refused first |
| A sort that spilled deposed three primaries, and destroyed the slot | Temporary files left twice the reserve free, but ignored the dirty pages and the undo | They leave those too, and a quarter of the reserve for concurrent writes |
| One damaged byte in the primary's older WAL gave every subscriber XX001 | Each reader handled the damage by itself, and only failed | The log remembers the damage that any reader meets. If a slot needs that part, the node gives up its role and copies the data |

**What remains.** A transaction whose new rows and WAL themselves make the disk low still costs the slot.

**Tests.** `tests/logical/test_slot_space.py` and `TemporaryFileTest.LeavesTheSpaceOfPendingWrites`.
