# A statement that changed a setting was routed by its old value

**Found by** an independent tester (a model).

**How it showed.** A query called `set_config`, and then compared the shard key with `current_setting`. It returned no row, where a copied table returned one.

**Cause.** A stable key is evaluated before the statement. So are the conditions that each pair applies to its own rows.

**Fix.** Each `set_config` or `SET` in a routine evaluates the stable keys of all running statements again, and throws 0A000 if one is now on another pair. A query of all pairs
that can change a setting applies the conditions that can read one only after it has gathered the rows.

A key whose evaluation fails, as for a setting that a trigger has cleared for a moment, selects no pair. The first version let that error fail the statement.

**Rejected.** Refusing stable keys in every statement with a trigger or a volatile routine would refuse most uses of row-level security. Comparing the keys after the statement misses a setting that returns to its value.

**Test.** `tests/distributed/test_shard_keys.py`.
