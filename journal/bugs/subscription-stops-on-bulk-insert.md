# A bulk INSERT stopped its subscriber for good with 53200

**Found by** an independent tester (a model).

**How it showed.** The publisher inserted 3 million rows within `transaction_memory_limit`. A subscriber with the same limit failed at 200,000.

**Cause.** Each row was a statement, and each statement keeps about 400 bytes until the commit.

**Fix.** After 1,024 changes of a local transaction, successive inserts share statements of up to 1,024 parameters. Tables whose triggers, defaults or checks call a routine are exempt, because that would see other rows. The first version exempted only triggers, and a further tester (a model) got equal numbers from a STABLE default.

**Second fix.** Updates and deletes share statements too, which join the table with a `VALUES` list. With a limit of 16 MB, single statements updated 27,000 rows, such joins 178,000, and one plain UPDATE between 300,000 and 400,000.
A join changes its rows in any order, so a batch ends at a repeated key. The order can still matter for another unique constraint, so after an error the worker repeats the transaction row by row.

**What remains.** A table with routines, or without a key, still takes a statement for each row.

**Test.** `test_bulk_insert_fits_the_transaction_memory`, and `tests/logical/test_subscription_limits.py`.
