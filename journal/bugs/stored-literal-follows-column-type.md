# A literal in a CHECK or an index changed its value with the column's type

**Found by** an independent tester of queries and DDL (a model).

**How it showed.** After `ALTER COLUMN … TYPE`, a CHECK admitted rows that it had excluded, and a partial unique index admitted a duplicate.

**Cause.** The stored text has literals without types, and each binding casts them to the present type of the other operand.

**Fix.** Before a type changes, the expressions on that column are bound once more, and the casts of their literals are written into the text. A `varchar`
that stops being a string gets `::text`. That is what PostgreSQL does, which prints and parses its expressions again at this point.

Storing the casts at creation was the other option. It would not have covered definitions that released versions stored, and it would have changed
the text that migration tools compare. My first version recorded only implicit casts and found none, because the binder applies an operator's
casts as explicit ones once it has chosen the operator.

A tester of the fix (a model) found two operands that must get no cast: the field of EXTRACT, where the text no longer parsed, and a column
under IS NULL, where the index no longer matched an upsert's conflict target.

The casts of other operands were [added later](altered-type-drops-operand-casts.md).

**Cost.** A change from `text` to an enum under `CHECK (state <> 'held')` fails with 42883, as in PostgreSQL.

**Test.** `tests/sql/scripts/stored_definitions.sql`.
