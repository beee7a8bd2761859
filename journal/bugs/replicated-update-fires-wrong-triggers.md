# A subscription fired other triggers than PostgreSQL, and at other times

**Found by** an independent tester (a model).

**How it showed.** An update of a GENERATED ALWAYS identity fired DELETE and INSERT triggers, erased a column that was added locally, and was dropped if it set NULL. An update that kept all values fired nothing. A deferrable trigger ran at the commit although it was INITIALLY IMMEDIATE, and stopped a later TRUNCATE with 55006.

**Cause.** No UPDATE may assign such a column, so the worker deleted and inserted the row. It deferred all constraints, for the sake of deferrable keys.

**Fix.** The worker's own statements may assign the column; those of its triggers may not. Every update runs a statement. A table's INITIALLY IMMEDIATE triggers are set back to immediate, and pending checks run before a TRUNCATE.

**Test.** `test_updates_fire_update_triggers_and_truncation_follows_them`, `test_immediate_constraint_trigger_sees_no_later_change`.
