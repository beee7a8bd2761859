# Fragments ignore a `STABLE` routine that changes a setting, and an outer `LIMIT`

**Found by** an independent tester (a model). Both are open, and no fix was tried.

| how it shows | cause | expected failure |
|---|---|---|
| A query of all pairs filters by the old value of a setting that one of its `STABLE` routines changes. | `SettingChanges` counts only volatile routines. Counting all would keep every call of a stable routine out of the fragments. | `test_condition_reads_the_setting_of_a_stable_routine` |
| `LIMIT 10 FOR UPDATE SKIP LOCKED` in a derived table locks 10 rows, although the outer query reads 2. | `choose_claim_method` takes the inner `LIMIT` as the quota. | `test_skip_locked_stops_at_an_outer_limit` |
