# A statement did not see the settings that its row trigger changed

**Found by** reading, for a distributed database. Its test then failed on an ordinary pair too.

**How it showed.** A `BEFORE` row trigger called `set_config`. For all later rows, `current_setting` in the statement's source, assignments and `RETURNING` kept its first value.

**Causes.** The plan evaluated a stable call with constant arguments once, unless the statement itself called `set_config` or a volatile routine. In a distributed database, the condition of `INSERT ... SELECT` also ran in the fragments, before any trigger.

**Fix.** A `BEFORE` or `INSTEAD OF` trigger, or a volatile `CHECK`, counts like such a routine for that cache. A `BEFORE INSERT` row trigger, also of a partition, counts like a statement trigger for the fragments.

**Cost.** Such a statement calls its stable functions for each row, as PostgreSQL does. In a distributed database, its conditions with `current_setting` or a stable routine run after the rows are gathered, so it can reach the limit of 48 MiB sooner.

**Tests.** `tests/sql/scripts/analyzed_statements.sql`, `test_condition_reads_the_setting_of_a_row_trigger`.
