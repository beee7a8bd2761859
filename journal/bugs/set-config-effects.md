# set_config was dropped, unseen or forgotten

**Found by** independent testers of session continuity and of open leads (models).

| symptom | cause | fix |
|---|---|---|
| `EXECUTE p(set_config(...))` changed nothing. | The step that evaluates the arguments never applied its settings. | It does, without fixing the snapshot. |
| A counter in a setting ended at 1 after three rows. | Calls of stable functions were evaluated once for each execution. | Not in a statement that calls `set_config`. |
| A custom setting was unknown after its `SET LOCAL` or a rollback. | Restoring the old values dropped the name. | The first 1,000 names stay, with an empty value. |

**Test.** `tests/sql/scripts/analyzed_statements.sql`.
