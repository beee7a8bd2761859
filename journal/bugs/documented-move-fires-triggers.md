# The documented move to a distributed database changed rows

**Found by** an independent tester (a model).

**How it showed.** Restoring `--schema-only` and then `--data-only` fired the triggers, which overwrote dates and doubled history rows.

**Cause.** The procedure. Restoring by sections needs `COPY` into tables without a primary key, which [failed](pairs-have-equal-row-ids.md).

**Fix.** The manual restores `pre-data`, distributes the tables, and then restores `data` and `post-data`.

**Test.** `test_copy_on_any_pair_fills_a_copied_table_without_a_primary_key` covers what that needs.
