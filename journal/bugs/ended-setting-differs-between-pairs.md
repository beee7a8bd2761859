# An ended custom setting was empty on one pair and unknown on the others

**Found by** an independent tester (a model).

**How it showed.** After `SET LOCAL app.tenant` and `COMMIT`, `current_setting` gave '' or 42704, depending on the statement's key.

**Cause.** The name stays among the startup values, which travel only when the connection's prepared statements change.

**Fix.** The custom names travel with the settings, and replace those of a pooled session.

**Test.** `test_ended_setting_is_empty_on_every_pair`.
