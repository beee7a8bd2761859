# COMMIT in a routine exceeded the node's memory, and took quadratic time in a loop

**Found by** an independent tester (a model).

**How it showed.** 150 variables that share a value of 20 MB grew the primary beyond 2.5 GiB. A `FOR` loop over 50,000 rows with a COMMIT for each 50 took 14.8 s, against 0.12 s for 5,000.

**Cause.** Each COMMIT encoded every variable without a memory check, and all remaining rows of each loop. Those were mirrored and decoded again.

**Fix.** The variables are charged to the statement before they are encoded. The first COMMIT stores a large loop's rows in the session under their hash, and later ones only the position and at most a window of 16 KiB. A hash needs no numbering across nested calls. The rows are converted only if a row type has really changed. `SELECT INTO` a row variable also checks the size after each field.

**Cost.** The session has one more part in the mirror stream. Variables of over `statement_memory_limit` fail at COMMIT with 53200.

**Test.** `tests/fault/test_loops_with_commit.py`, and `test_commit_counts_each_variable` in `tests/fault/test_returned_memory.py`.
