# A serializable ON CONFLICT DO NOTHING deadlocked with a one-row statement

**Found by** an independent tester of histories (a model). It was a regression of [upsert-conflicts.md](upsert-conflicts.md).

**How it showed.** Beside `SELECT ... FOR UPDATE` or `DELETE` by a secondary unique key, 30 to 50% of the autocommit statements on a hot key failed with 40P01.

**Cause.** The insert locked the conflicting row and then its index entry. A lookup by that key locks the entry and then the row.

**Fix.** The insert takes one lock: on the row, as in the releases, or on the entry of a partial or expression index, which the row's lock does not preserve.
The opposite order of both locks would deadlock with a `DELETE` by the primary key. A first attempt always locked the entry, and so no longer waited for a
transaction that had locked the row and then deleted it.

**Cost.** On a partial or expression index, `DO NOTHING` does not wait for a transaction that updates other columns of the row.

**Test.** `test_serializable_do_nothing_does_not_deadlock_with_a_delete`.
