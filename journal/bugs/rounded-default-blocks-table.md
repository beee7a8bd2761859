# A default that rounded past the last timestamp made its table unreadable

**Found by** an independent tester of the storage layer (a model).

**How it showed.** After `ADD COLUMN x timestamp(0) DEFAULT '294276-12-31 23:59:59.999999'`, each UPDATE and DELETE failed with 22008.

**Cause.** Rounding has no range check, as in PostgreSQL, but the stored default is decoded with one.

**Fix.** The binary format accepts the one value that rounding can add. A range check in the rounding would have been simpler, but would have left
existing tables unreadable.

**Test.** `tests/sql/scripts/expression_types.sql`.
