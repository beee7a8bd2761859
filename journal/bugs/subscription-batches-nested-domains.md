# A subscription shared statements although a field's domain reads the table

**Found by** an independent tester (a model).

**How it showed.** A column had a composite type with a field of a domain, whose check calls a `STABLE` function. After 1,024 inserts, the function missed earlier rows, and the subscription stopped with 23514.

**Cause.** The search for [routines that forbid shared statements](subscription-stops-on-bulk-insert.md) followed only a column's own domain.

**Fix.** It also follows the fields of row types, in arrays and under domains too.

**Cost.** Such a table takes a statement, and its memory, for each row.

**Test.** `test_domain_in_a_nested_value_sees_the_earlier_rows`.
