# Open: a deferred trigger follows the deferred check of its row, whatever its name

**Found by** an independent tester (a model). 38efb546 has it too.

**How it shows.** A deferred constraint trigger `"Earlier"` inserts a deleted key again. PostgreSQL fires it before the deferred `NO ACTION` check, because its name precedes `RI_`. Here the transaction gets 23503.

**Probable cause.** `ForeignKeyEnforcer::record_removed_key` stores the deferred check at the write, and the trigger's event is stored later. That was not traced, and no fix was attempted.

**Test.** `deferred_trigger_before_a_deferred_check` in `tests/sql/test_known_differences.py`, an expected failure.
