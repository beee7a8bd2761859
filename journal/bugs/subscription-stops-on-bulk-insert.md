# A bulk INSERT stopped its subscriber for good with 53200

**Found by** an independent tester (a model).

**How it showed.** The publisher inserted 3 million rows within `transaction_memory_limit`. A subscriber with the same limit failed at 200,000.

**Cause.** Each row was a statement, and each statement keeps about 400 bytes until the commit.

**Fix.** After 1,024 changes of a local transaction, successive inserts share statements of up to 1,024 parameters. Tables whose triggers, defaults or checks call a routine are exempt, because that would see other rows. The first version exempted only triggers, and a further tester (a model) got equal numbers from a STABLE default.

**Second fix.** Updates and deletes share statements too, which join the table with a `VALUES` list. With a limit of 16 MB, single statements updated 27,000 rows, such joins 178,000, and one plain UPDATE between 300,000 and 400,000.
A join changes its rows in any order, so a batch ends at a repeated key. The order can still matter for another unique constraint, so after an error the worker repeats the transaction row by row.

**Third fix.** Only the routines that a kind of change calls keep it from sharing a statement, and of those neither an `IMMUTABLE` one nor, for an insert, a volatile `BEFORE` trigger. An INSERT keeps the order of its rows, and such a trigger sees the earlier ones.

**Fourth fix.** A table needs no local key for that, unless the replica identity is `FULL`. The publisher's key still tells the changes of a batch apart, and the subquery that refuses several matches runs for each of them.
Under `FULL`, two changes can match the same rows although their bytes differ, so a join could lose one. That search also scans the table for each change, whatever its indexes are, because its outer condition is only `ctid`: 6 ms at 60,000 rows.

**What remains.** An update or a delete that fires a trigger or finds its row by a full identity without a key, and an insert with an `AFTER` trigger or another routine, still take a statement for each row. A join would reorder the triggers, and `AFTER` triggers would see later rows.
Reusing one write set for several statements would hide their rows from each other, and merging finished ones needs several ids for one write set, also in checkpoints. Neither was built.

**Test.** `test_bulk_insert_fits_the_transaction_memory`, and `tests/logical/test_subscription_limits.py`.
