# A cursor missed rows after the setting of its shard key changed

**Found by** an independent tester (a model).

**How it showed.** After `DECLARE` with the key `current_setting(...)` and a `SET`, `FETCH` returned the rows of neither tenant.

**Cause.** The cursor stayed on the pair of the old key, and evaluated the new one there. The check of [changed settings](shard-key-follows-old-setting.md) lasted for one step.

**Fix.** An open query stores its stable keys after its literals, so they survive a takeover. Each later step that can evaluate one checks its pair, and fails with 0A000. A started scan that has the key only in its index condition needs no check. Binding the statement again was rejected, because the role or the search path may have changed too.

A cursor of all pairs still applies the conditions of its fragments with the settings of its `DECLARE`.

**Test.** `tests/distributed/test_key_evaluation.py`.
