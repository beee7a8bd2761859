# A bulk INSERT stopped its subscriber for good with 53200

**Found by** an independent tester (a model).

**How it showed.** The publisher inserted 3 million rows within `transaction_memory_limit`. A subscriber with the same limit failed at 200,000.

**Cause.** Each row was a statement, and each statement keeps about 400 bytes until the commit.

**Fix.** After 1,024 changes of a local transaction, successive inserts share statements of up to 1,024 parameters. Tables whose triggers, defaults or checks call a routine are exempt, because that would see other rows. The first version exempted only triggers, and a further tester (a model) got equal numbers from a STABLE default. Those, updates and deletes still take a statement for each row, which the manual states.

**Test.** `test_bulk_insert_fits_the_transaction_memory`.
