# A DELETE without a key skipped rows if a routine hid the name of a setting

**Found by** an independent tester (a model), in [an unreleased fix](parallel-triggers-lose-setting-changes.md).

**How it showed.** A `BEFORE` trigger changed `app.count`, and `DELETE ... WHERE (SELECT get_count()) = 0` deleted 13 of 30 rows if `get_count` had a SQL-standard body.

**Cause.** The pairs ran one after another unless the texts of the reader and the setter had a name in common. A stored body, a view, a nested routine or a computed name hid it, so later pairs evaluated the subquery with the changed value.

**Fix.** Only a literal argument of `current_setting` or `set_config` is a known name. A computed one counts as every setting, as does a routine with a stored body, another routine's name, a relation, `SET`, `RESET`, `SHOW` or `EXECUTE`.
If the reads and the changes may then overlap, the pairs run in parallel. A trigger that only reads a setting no longer counts as changing it.

A second tester (a model) then called `set_config` from a trigger's `WHEN` condition and from a CHECK constraint, which no routine's text shows. Such a call also counts as every setting now.

**Cost.** In those cases a setting that the triggers change keeps one pair's value, as before that fix, even if the condition reads another.

**Still open.** A third tester (a model) found two needless returns to the parallel write, in which a trigger that numbers rows stores duplicates. A `set_config` with another literal name in a CHECK causes it, on any table if the written one is partitioned or referenced.
That is a regression of 6418a7e9, which is kept because the skipped rows were worse. So does any user-defined operator, probably because its name has no word, and so matches every body.
Neither had an attempt: collect the literal names, and search a body for an operator's symbol. `test_trigger_counts_all_rows_beside_an_unrelated_definition` has both as expected failures.

**Failed attempt.** Counting every trigger function of the database let an unused one prevent the sequential write. Now only the table's own count, unless it is partitioned or a foreign key references it.

**Test.** `test_value_that_is_read_once_precedes_triggers_if_its_name_is_hidden` and `test_value_that_is_read_once_precedes_a_change_in_a_definition` in `tests/distributed/test_trigger_effects.py`.
