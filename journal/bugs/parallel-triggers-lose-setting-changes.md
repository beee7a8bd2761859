# A trigger that counts rows in a setting kept one pair's count

**Found by** `test_trigger_counts_all_rows_in_a_setting`, as an expected failure.

**How it showed.** An UPDATE of 60 rows without a shard key, whose trigger adds 1 to `app.count`, left the count of the last pair.

**Cause.** Every pair started with the settings of the statement's start, and the last answer prevailed.

**Fix.** The origin calls one pair after another, each with the settings that the previous one has left. It keeps the remaining work and the answers in its mirrored continuation, so no pair sees rows that a trigger inserts.
`AFTER` triggers follow the last row of the whole statement. So each pair also returns its settings from before those, and the next pair writes its rows with them.

| option | verdict |
|---|---|
| Refuse if two pairs change one setting | Would refuse a guard against recursion, which every pair sets and clears. Not built. |
| Pass on only the final settings | A later pair's `WHERE` and `SET` would see the changes of `AFTER` triggers. Not built. |
| One after another for every write with a trigger | Slows all of them. Only a database with a routine that may change a custom setting pays. |

**Cost.** In such a database, a write without a key that can run a routine takes the sum of the pairs' times. Each such write reads all routine definitions.
A setting that both phases change on several pairs, and that the `AFTER` triggers read, now gives 0A000.

**Two regressions,** found by an independent tester (a model).

| how it showed | cause | fix |
|---|---|---|
| `DELETE ... WHERE (SELECT current_setting('app.phase')) = '0'` skipped the later pairs' rows, if a `BEFORE` trigger changed that setting. | One pair evaluates a subquery, an index bound or a condition without a column once. Each later pair did so again, with the changed value. | The pairs run in parallel, as before, if the row phase can change a setting and such a clause reads the same name. A first version ignored the names, so a condition on any setting made a count wrong again. |
| 0A000 if a `BEFORE` trigger assigned a setting and an `AFTER` trigger only cleared it. | Every change by both phases was refused. | The earlier pair's `AFTER` value prevails. Only a read by the `AFTER` triggers is refused. |

**Still open.** An `AFTER` trigger does not see what the `BEFORE` triggers of later pairs set. That needs a statement which pauses between its phases.
The pairs still run in parallel for built-in settings, for deferred triggers, and after a `setval` on the first pair, which must reach every pair even if the next one fails.
So they do for the clauses above. A name that the text of a routine does not show [counts as every setting](routine-hides-setting-name.md). These have had no further attempt.
A setting that an `AFTER` trigger defines is empty, not NULL, for the rows of later pairs. An `AFTER` trigger that assigns the present value does not override a later pair's `BEFORE` trigger.

**Tests.** `tests/distributed/test_trigger_effects.py`. Each open case is an expected failure there.
