# A large COPY checked its foreign keys after its AFTER triggers

**Found by** an independent tester (a model), in the fix of [COPY's pieces](copy-pieces-as-statements.md).

**How it showed.** An early row violated a foreign key, and a statement trigger deleted it. A `COPY` of 10 rows got 23503, and one of 20,000 succeeded.

**Cause.** The postponed checks ran after all triggers. PostgreSQL runs a row's check after the triggers of earlier rows, and among its own by name.

**Fix.** Each piece stores its checks and events in the order of the writes, and an event has the number of its row's checks. The last piece queues
both again. Without a row trigger, it runs the stored checks before the statement's triggers, so they need no memory. Doing that for all tables would
have refused a row whose referenced row an earlier trigger inserts.

**Cost.** The checks of a row that has an `AFTER` event are always stored, and the last piece holds them in memory, as it does the event. Not measured.

**Test.** `test_check_keeps_its_position_among_triggers` in `tests/sql/test_large_copy.py`.
