# A trigger could remove a table while the check of an action's row was pending

**Found by** an independent tester (a model).

**How it showed.** After `ON UPDATE CASCADE` or `SET DEFAULT`, an `AFTER` trigger of the referenced table could truncate or drop the referencing table, or drop its foreign key. PostgreSQL gives 55006.

**Cause.** The table of an action stayed in use only if it had triggers or further actions. That sufficed until [triggers preceded the checks](action-checks-precede-triggers.md).

**Fix.** It also stays in use if the action has queued a check. [The other pairs](trigger-ddl-voids-action-of-another-pair.md) do the same.

**Test.** The end of `tests/sql/scripts/checks_beside_triggers.18.sql`.
