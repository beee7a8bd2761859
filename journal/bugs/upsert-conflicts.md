# ON CONFLICT looped for ever, dropped a row, or lost the row that it met

**Found by** two independent testers (models) of queries and isolation.

| How it showed | Cause | Fix |
|---|---|---|
| An arbiter key with a NULL and a duplicate primary key: an endless loop | The search skipped that entry, but its insertion failed, because its key ends with the row's | Only entries that can conflict are inserted in the loop |
| `DO NOTHING` waited for a writer that then freed the key, and inserted nothing | The entry was tested before the wait for the row | After a wait, the search starts again |
| At SERIALIZABLE, the row that `DO NOTHING` met left a partial index | The lock that protected the reader depended on the *writer's* level | The reader locks the index entry |
| Two serializable inserts of a key that was deleted meanwhile: 40P01 | Both waited for a shared lock, and then upgraded it | `lock_key_if_present` waits for the key's turn, and locks only a key that remains |
| One-row upserts deadlocked with deletes of their row, 2 to 5% of them on a hot key (a later tester of histories) | An insert queued for its key with a transaction lock, and kept it though it then found a duplicate | It queues for the key's turn, which ends with the step or the next wait |
| An update under a unique expression index blocked foreign key checks | It took `FOR UPDATE`, though no foreign key can reference that index | `IndexDefinition::can_be_referenced` decides |

A shared lock on the row would also keep its partial index entry, but two transactions that meet a row and then update it would deadlock.

The lock on the entry first came in addition to that on the row, [which deadlocked](do-nothing-locks-row-and-entry.md).

**Tests.** `tests/unit/sql/scripts/upsert_conflicts.txt`, `foreign_key_races.txt` and `KeyReuseTest`.
