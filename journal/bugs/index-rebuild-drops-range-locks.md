# The rebuild of an index after a tzdata update dropped range locks, and a seat was sold twice

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A serializable transaction read a range of an index on a local date. A node with other time zone data took over, and a second transaction
inserted into that range without waiting. Both committed. An open cursor on the index failed with 55000.

**Cause.** [The rebuild](index-on-other-time-zone-rules.md) gives the index a new tree under a table lock that admits readers, and range locks name the tree.
That was safe while only an upgrade, which ends all sessions, could make an index outdated.

**Fix.** If the index has a version, the new tree is compared with the old one. With equal entries, the old tree stays, and its locks with it.
Otherwise the rebuild takes the table's exclusive lock. A resumed query keeps the index with which it began.

Locking the whole range of the old tree would block fewer readers, and was rejected. After a second takeover, to a node with the old rules, a reader would
wait for that lock and then continue in the dropped tree.

**Cost.** One more scan of both trees. If an entry changes, the rebuild waits for the transactions that have read the table, and blocks new ones until its own ends.

**Still open.** Transactions that had written the table before the takeover wait for each other at their next write, and all but one get 40P01. None can
maintain the index by the old rules, and a rebuild cannot see the others' rows.

**Tests.** `test_index_rebuild_respects_range_locks` and `test_cursor_continues_in_an_outdated_index`. `test_open_writers_continue_with_an_outdated_index` is an expected failure.
