# Deferrable unique keys and some references were not checked in turn with `AFTER` triggers

**Found by** a comparison with PostgreSQL 18.

**How it showed.** An `AFTER` trigger could not remove a later row's duplicate under a deferrable unique constraint (23505). Nor could it supply the referenced row of an update (23503),
if a cascade started from the table or had written the row.

**Cause.** Those checks ran after the statement's last foreign key action, [because a cascade may still change the row](no-action-after-cascades.md). Without actions, that is before every trigger.

**Fix.** In a table with triggers they wait in the queue of the actions. A check moves to the end only if an action has updated its row since it was queued. The statement remembers 1,024 such rows, and beyond that assumes it of all.

**Failed attempt.** Queuing every possible conflict in turn rejected statements that PostgreSQL accepts: an erased entry counts as a possible conflict, and that row's check then reported a later row's duplicate. Only a visible conflict is checked in turn.

That left two of 3,200 generated statements with another outcome than in PostgreSQL, which checks a row that a cascade has updated again in the turn of that update.
An action now checks all references of a row that its transaction has already written.

**A regression of that fix**, found by an independent tester (a model). With any trigger, a valid update of all keys under a self-referencing cascade gave 23503 if a row's key sorted before its parent's.
PostgreSQL updates in the order of insertion, so the parent's cascade comes first there. A reference is now checked last if a later action of its foreign key is queued.

**Remaining.** Of those statements with cascades and triggers, 140 differed before and 8 do now. They fail with another of their two violations, because the unique key of such a row is checked last.

**Cost.** In a table with triggers, a second index search for each possible conflict, and one more read for each row that an action updates.

**Test.** `tests/sql/scripts/checks_beside_triggers.18.sql`.
