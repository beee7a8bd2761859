# A query of a repair decoded the rows of another table

**Found by** an independent tester (a model).

**How it showed.** A forced promotion lost two renames that swapped tables. With the comparisons off, a query returned text as integers, or crashed a primary.

**Cause.** The receiver compared the layouts of the sender's tables by id, but bound the query's text by name.

**Fix.** The layout includes the schema, the name and the query of a view.

**Test.** `test_repair_reads_no_table_that_has_another_name_on_one_pair`.
