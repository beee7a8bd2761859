# A query of all pairs used the old value of a setting that its statement changed

**Found by** an independent tester (a model).

**How it showed.** A `BEFORE` statement trigger chose a batch, and `INSERT ... SELECT` copied the previous one. After `set_config` of the time zone, a subquery computed a date in the old zone.

**Cause.** The [earlier fix](shard-key-follows-old-setting.md) counted neither such triggers nor the stable built-in functions.

**Fix.** The trigger counts as a change. If the statement itself calls `set_config` for a built-in setting, those functions stay out of the fragments. Doing so for every volatile routine would gather whole tables for any condition on a timestamp, so a routine that does change such a setting fails with 0A000.

**Test.** `tests/distributed/test_fragments.py`.
