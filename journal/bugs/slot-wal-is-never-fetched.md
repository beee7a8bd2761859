# A node never regained the WAL of a slot that a low disk had cost it

**Found by** reading.

**How it showed.** A node joined or restarted on a low disk, and later had space again. When the other data nodes lost their disks, the slot was lost.

**Cause.** The only transfer of that WAL followed a data copy, because a WAL could not grow at its start.

**Fix.** `SlotLogBackfill` reads the missing entries from another node while its own node serves or follows, and `WriteAheadLog::prepend_entries` puts them before the first segment. The format is unchanged.
The new segments are written under temporary names. Then the first segment's header names the last of them, and they are renamed from the last to the first. Recovery accepts a missing predecessor as long as no file has a lower number,
so every step leaves a valid log. A log that starts after a data copy leaves 4,096 segment numbers for this.

Two other fixes were not built. Repeating the data copy takes the node out of the pair, which stops commits if there is no spare. A second log for the older entries would have needed a change of every reader, and of the peers' statuses.

**Cost.** The transfer shares the network and the disk with the stream. It starts above three times the reserve, and gives up below 2.5 times, so that it never makes the disk low.
Two tests needed a primary that lacks the WAL. They now give it a disk that is not low, but too small for that WAL.

**What remains.** While a disk has no space for it, the WAL has fewer copies. If the other disks fail while the node has no space, no copy of that WAL exists, and the slot is reported as lost. To prevent that, the node would have to keep WAL that does not fit, or to stay out of the pair,
which would stop commits for a slot's sake. Neither was attempted. The expected failure is `test_slot_survives_on_a_node_that_had_no_space`.

**Tests.** `test_node_fetches_the_wal_of_a_slot_once_it_has_space`, and `WriteAheadLogModelTest.PrependsEntriesBesideAppendsTrimsAndCrashes`.
