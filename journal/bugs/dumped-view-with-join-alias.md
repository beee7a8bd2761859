# The dump of a view over a join with an alias could not be restored after ADD COLUMN

**Found by** an independent tester of clients (a model).

**How it showed.** The restore failed with 42702, because `offer.note` had become ambiguous.

**Cause.** A view's printed text hides a table's newer column only if the text has its name without a qualifier. A join's alias qualifies the columns of all its inputs.

**Fix.** In a view with such an alias, as in one with a NATURAL JOIN, every newer column is hidden.

**Test.** `test_column_added_under_the_alias_of_a_join`.
