# Fragments ignored a `STABLE` routine that changes a setting, and an outer `LIMIT`

**Found by** an independent tester (a model). The tests are in `tests/distributed/test_fragments.py`.

| how it showed | cause | fix | test |
|---|---|---|---|
| A query of all pairs filtered by the old value of a setting that one of its `STABLE` routines changed. | `SettingChanges` counted only volatile routines. | A condition stays out of the fragments if it passes `current_setting` a name that is in the body of a stable routine with `set_config`. Any other constant name is watched, so an indirect change gives 0A000, as with a shard key. | `test_condition_reads_the_setting_of_a_stable_routine`, `test_indirect_change_by_a_stable_routine_is_refused` |
| `LIMIT 10 FOR UPDATE SKIP LOCKED` in a derived table or a `WITH` query locked 10 rows, although the outer query read 2. | `choose_claim_method` took the inner `LIMIT` as the quota. | Such a statement is traced, like one that claims in a subquery. | `test_skip_locked_stops_at_an_outer_limit` |

**Rejected.** Counting every stable routine as a change would keep each policy that calls one out of the fragments. Refusing every change would break routines that cache a value in a setting.

**Still open.** Reads through a routine, a computed name or a built-in function have [a later fix](fragments-read-settings-indirectly.md).
A statement that joins the claimed rows to their own table by its primary key, or that cannot be traced, still locks up to the inner `LIMIT`. A trace cannot predict which rows a volatile outer condition accepts in the real run.
`test_skip_locked_stops_at_an_outer_limit_with_a_volatile_condition` is an expected failure.

**Failed attempt.** Tracing a statement whose outer condition calls only `random()` or the clock made that test pass. But the real run rejects other rows than the trace, and `WHERE random() < 0.5 LIMIT 5` returned too few rows in 19 of 40 runs.
The trace would have to record the condition's result for each row. The join by the primary key has had no attempt.
