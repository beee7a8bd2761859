# Deleting a referenced row left orphans if a referencing row moved during the scan

**Found by** two independent testers of isolation (models).

**How it showed.** With an index on (foreign key, status), one transaction lowered the status of two tickets while another deleted their
booking and waited for the first ticket. Both committed, at every level, and a ticket remained. If the entry moved ahead, `SET NULL`
visited the row twice and failed with 23505.

**Cause.** `ReferencingRowScanner` read the latest entries with neither a snapshot nor a range lock, so an entry could move behind it. To
notice moved primary keys it relied on each such update checking its unchanged foreign keys. That was a bug too: the update failed under
a `NOT VALID` key, and waited for the referenced row.

**Fix.** The scan takes a snapshot after the referenced row is locked, which therefore has every reference that can commit. It locks each
row through [`RowTracker`](row-identity.md) and tests its latest version. An update of a primary key checks unchanged references only if
the transaction has written the row before, since a pending check names its row by the key. The first version also counted the
session's committed writes that were not yet purged, which a tester of the fix found. A range lock was rejected, because it would
deadlock with updates of the rows that the scan waits for.

**Cost.** A serializable statement holds a snapshot during this scan, so under memory pressure it can fail with 72000. Speed was not measured.

**Test.** `tests/unit/sql/scripts/foreign_key_races.txt`.
