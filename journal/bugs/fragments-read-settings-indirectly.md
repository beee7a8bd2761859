# A query of all pairs filtered by an old setting that it read through a routine, or in a cursor

**Found by** two expected failures in `tests/distributed/test_fragments.py`.

**How it showed.** In `SELECT choose_seat(), (SELECT ... WHERE seat = get_chosen_seat())`, the subquery used the value from before `choose_seat`. A cursor whose transaction had written used the value of its `DECLARE`.

**Cause.** The fragments run first, and only constant arguments of `current_setting` in the statement itself counted as their reads.

**Fix.** A condition also stays out of the fragments if one of its routines has the name that another stable routine passes to `set_config`, or if its built-in functions read that setting. The latter also holds for a volatile routine, which used to get 0A000. This gives one pair's answer.

For the remaining cases, each pair records the names that `current_setting` reads in its fragments. Their values precede the gathered rows, and the merge compares them when it starts to read those. A difference gives 0A000.
The settings that the fragments' built-in functions may read, such as the time zone and the role, are added for a cursor or a statement with a routine.
A name that only some pairs have changed is omitted, so a routine may still cache a value in a setting.

| option | verdict |
|---|---|
| Follow calls through the bodies of all routines | The read set would not cover them, so two pairs could split one query differently. Not built. |
| Compare at each change of a setting | Would refuse a routine that changes a setting and restores it. Not built. |
| Compare in the generator of the gathered rows | A paused cursor creates that again, and a change between two fetches would fail. Not built. |
| Gather the rows of a writer's cursor again | Each pair would have to hide the transaction's later writes, and only a paged scan keeps that limit. Not built. |

**Cost.** The origin copies the gathered rows once more if a fragment has read a setting.

**Two regressions,** found by an independent tester (a model). Both gave a needless 0A000.

| how it showed | cause | fix | test |
|---|---|---|---|
| A cursor with date arithmetic failed after `SET extra_float_digits`. | Every stable built-in function counted as a read of six settings. | The types of its arguments and result select them. | `test_cursor_allows_changes_of_the_settings_that_it_does_not_read` |
| A routine read only a value that it had assigned, by `set_config` or its `SET` clause. | Every `current_setting` was recorded. | A read that follows the fragment's own assignment is not, unless an exception handler has rolled back since. | `test_routine_reads_the_setting_that_it_has_assigned`, `test_routine_of_a_cursor_reads_its_set_clause` |

**Still open.** Those cursors get 0A000 where one pair answers. A built-in function within a routine of a fragment, such as a cast that reads the time zone, is not recorded, and keeps the old value.

**Tests.** `test_condition_reads_the_setting_of_a_stable_routine`, `test_condition_reads_the_time_zone_of_a_stable_routine`, `test_indirect_change_by_a_stable_routine_is_refused`, `test_cursor_never_filters_by_an_outdated_setting`.
