# A unique index read an abbreviation in a column by the defaults

**Found by** a comparison with PostgreSQL 18.

**How it showed.** In `Asia/Shanghai`, a unique index on `date_trunc('day', departure, zone)` took `CST` for Chicago's time. It rejected departures on two days, and admitted two on one day.

**Cause.** [Only a constant abbreviation](stored-expressions-ignore-session-zone.md) made an index follow the writer's session, so that queries could still use a key with a zone column.

**Fix.** A zone column in a new unique index or exclusion constraint sets the same flag. For a query, such a key is marked so that it equals no expression: a session in `UTC` would
otherwise miss the row that one in Shanghai has written. Disabling the whole index was rejected, because a query on its other keys would scan the table. `ON CONFLICT` compares the unmarked keys.

**Remaining.** A partition key and an index of an earlier release keep the defaults, which have placed and admitted their rows.

**Cost.** Queries do not use that key, or an index with such a predicate, even if the column has only IANA names. A second index that is not unique serves them. `holdfast_check_table` does not verify the keys.

**Tests.** `tests/sql/scripts/abbreviations_in_a_column.18.sql` and `test_query_uses_only_the_keys_before_a_zone_column_of_a_unique_index`.
