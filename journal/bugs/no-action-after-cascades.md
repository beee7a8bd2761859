# A cascade deleted rows that a NO ACTION key protects

**Found by** an independent tester of queries (a model). A booking referenced a customer through a `NO ACTION` key and a newer cascading
one. PostgreSQL refuses to delete the customer; Holdfast deleted both.

**Cause.** All checks ran after all actions. That order is needed only for the references of updated rows, which a cascade may still change.

**Fix.** The check of a removed key waits in the queue of the actions, so both run in the order of the writes and of the constraints'
creation, and deeper levels follow. It costs nothing, but a statement that relied on the old order now fails with 23503, as in PostgreSQL.

The references of updated rows were then still checked before all `AFTER` triggers, so a trigger could not supply the referenced row, as one whose name sorts first can in PostgreSQL.
They are now checked in turn if the table has triggers and no cascade starts from it (`checks_beside_triggers.18.sql`).

**Test.** The end of `tests/unit/sql/scripts/foreign_key_races.txt`.
