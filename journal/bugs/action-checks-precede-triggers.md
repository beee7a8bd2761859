# The checks of an action's rows preceded the triggers of the statement's last row

**Found by** reading the code, while classifying generated statements.

**How it showed.** An `AFTER DELETE` trigger inserted the row that `ON DELETE SET DEFAULT` references, or removed the duplicate that the action made under a deferrable unique key.
PostgreSQL accepts such a statement. Holdfast gave 23503 or 23505 if the referencing table had no trigger.

**Cause.** Those checks [run after the last action](checks-out-of-turn-with-triggers.md). The triggers that no action follows, which are those of the last row and of the statement, fired only after them.

**Fix.** If an action has queued such a check, all triggers fire first. A later trigger can then also repair a violation for which PostgreSQL fails. The checks still see the final rows.

**Test.** The end of `tests/sql/scripts/checks_beside_triggers.18.sql`.

## The other differences

An earlier generator, which was not kept, left 953 of 4,830 statements unexplained. `tests/support/sql_oracle/cascades.py` is a new one. It compares the rows or the SQLSTATE with PostgreSQL 18, and repeats a
differing transaction there with 30 other physical row orders. It also checks the constraints on the stored rows.

Of 12,000 transactions (seeds 0 to 599), none left a violated constraint, and none stored other rows where both systems succeed. The counts are equal before and after the fix, so the generator does not reach that bug.

| Count | Class | Cause |
|---|---|---|
| 11,688 | Equal | |
| 30 | Equal for another row order | No bug |
| 169 | 0A000 in Holdfast (166, of which PostgreSQL accepts 44), or 23503 before PostgreSQL's 0A000 (3) | A referenced row cannot move between partitions, as the manual says |
| 87 | 23505 instead of 23503 (67), or the reverse (20) | The statement violates both. Without a trigger, Holdfast checks inserted references first, and then each row's unique keys before its references. |
| 20 | Success instead of 23503 | PostgreSQL checks a reference before the pending action that makes it valid. Holdfast waits for that action, because its row order is the key's. |
| 3 | Success instead of 0A000 | `ON CONFLICT DO UPDATE` can move a row between partitions |
| 2 | 23503 instead of success | One schema. In the case that was read, an update had moved a row in PostgreSQL's heap, which no initial order reproduces. |
| 1 | Success instead of 23505 | The same cause. In another run, an action removed a duplicate before its check. |

The causes come from reading the shortest cases of each class, not all of them.

The generator treats two SQLSTATEs as equal: for `RESTRICT`, PostgreSQL 18 gives 23001, and Holdfast gives 23503 like PostgreSQL 15, whose version it reports. That was 236 of the 358 differences in a first run of 5,000 transactions.

**Not changed.** Matching the classes that succeed would refuse statements whose result is valid, and an earlier attempt at exact turns caused a regression. Each class except those of row order has an expected failure in
`tests/sql/test_generated_cascades.py`.
