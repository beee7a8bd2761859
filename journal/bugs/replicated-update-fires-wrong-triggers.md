# A subscription fired other triggers than PostgreSQL, and at other times

**Found by** an independent tester (a model).

**How it showed.** An update of a GENERATED ALWAYS identity fired DELETE and INSERT triggers, erased a column that was added locally, and was dropped if it set NULL. An update that kept all values fired nothing. A deferrable trigger ran at the commit although it was INITIALLY IMMEDIATE, and stopped a later TRUNCATE with 55006.

**Cause.** No UPDATE may assign such a column, so the worker deleted and inserted the row. It deferred all constraints, for the sake of deferrable keys.

**Fix.** The worker's own statements may assign the column; those of its triggers may not. Every update runs a statement. Only the deferrable keys of a changed table are deferred, and only a truncated table's pending work runs before its TRUNCATE. A remote transaction with deferred triggers gets a local one of its own.

The first version still deferred everything, set immediate triggers back by name, and ran all pending work before a TRUNCATE. A further tester (a model) showed that this fired another table's deferred trigger of the same name, and checked another table's key too early.

**Test.** `test_updates_fire_update_triggers_and_truncation_follows_them`, `test_immediate_constraint_trigger_sees_no_later_change`.
