# In a distributed database, a reader of a view got 40001 beside any open writer

**Found by** an independent tester (a model).

**How it showed.** A role with `SELECT` only on a view could commit no query while a booking had an uncommitted write in the scanned range.

**Cause.** Such reads take no locks, and are validated at the commit. A distributed database always locked their ranges first, which one pair does only for a writer.

**Fix.** A reader of one pair locks them only if they have a prepared write, whose commit may be visible elsewhere.

**Still open.** A reader of several pairs locks them. The validation compares values, and each pair does so at its own time. Without locks, a value that is changed and then restored between two of those would pass,
although the reader has seen a state that never existed. Use `BEGIN READ ONLY DEFERRABLE`.

**Test.** `tests/distributed/test_view_readers.py`.
