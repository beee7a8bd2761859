# The manual's repair of lost DDL corrupted rows

**Found by** an independent tester (a model).

**How it showed.** A promoted pair had lost an `ALTER TABLE`. With the comparisons off, `CREATE TABLE AS` saved 265 of 300 rows, some with other columns' values, and one variant crashed a primary.

**Cause.** Gathered and forwarded rows carry no types, and each pair decoded them with its own definition.

**Fix.** With the comparisons off, the sender adds a hash of each table's columns and keys to a query, a forwarded row and a moved row. The receiver refuses another one with 55000.
Comparing only the result types would have missed a dropped and an added column of one type.

**Test.** `test_rows_of_a_table_with_different_columns_are_refused`.
