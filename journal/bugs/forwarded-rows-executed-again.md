# Other pairs executed forwarded rows again

**Found by** an independent tester (a model).

**How it showed.** An `UPDATE` of a copied table left its generated column stale on the other pairs. `ON UPDATE CASCADE` ran twice there, a cascade that a trigger had cancelled still deleted,
and one beside an audit trigger failed with XX001. With a BEFORE trigger that writes, valid statements got 23503 or 23505.

**Cause.** A pair applied a forwarded update as an ordinary one without assigned columns. It also ran the foreign key actions whose results the origin sends, and ended the
statement whenever a nested one had written.

**Fix.** A forwarded update stores the row as it is. Actions and checks of removed keys run only for distributed referencing tables. Each batch has its statement's nesting depth,
and the origin marks where it has checked its own foreign keys, so the other pairs check at the same point. A `COPY` that has further pieces defers self-references there, as on its own pair.

**Wrong guess.** Checking nothing at all for copied tables looked simplest. But the origin locks a referenced row only in its own copy, so a concurrent deletion from another pair would leave
an orphan. The references of new rows are still checked everywhere.

**Test.** `tests/distributed/test_forwarded_rows.py`.
