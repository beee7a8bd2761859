# COPY refused a view with an INSTEAD OF trigger

**Found by** an independent tester (a model) of upgrades.

**How it showed.** `COPY view FROM` got 42809, where PostgreSQL fires the view's `INSTEAD OF INSERT` trigger for each row.

**Cause.** The loader accepted only tables.

**Fix.** It accepts a view with such a trigger, and stores no row itself.

**Test.** `test_copy_fires_the_trigger_of_a_view`.
