# Functions in a cursor resolved names with the search path of its DECLARE

**Found by** an independent tester of the cursor fixes (a model).

**How it showed.** After `SET search_path`, `to_regclass`, `pg_table_is_visible` and casts to and from `regclass` answered as before in an open cursor. They also ignored a `set_config` of
their own statement.

**Cause.** Each fetch binds the query again, and so needs the path of the DECLARE. Functions read the same field. Only `current_schemas` asked the session.

**Fix.** While a plan runs, every catalog lookup uses the current setting, or that of [a buffer that is computed again](cursor-recomputes-with-later-settings.md).

**Cost.** None measured.

**Test.** `tests/sql/scripts/cursor_settings.sql`.
