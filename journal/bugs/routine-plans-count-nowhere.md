# The cached plans of routines kept the primary out of memory

**Found by** an independent tester (a model).

**How it showed.** After about 1,000 calls of `EXECUTE format(...)` on a table with 300 partitions, the idle primary had 1.8 GiB and refused larger statements. 700 functions with static queries did the same.

**Cause.** A cache entry is sized by its text when it is inserted, and gets its plans later. One of those took 2 MB.

**Fix.** Each plan is counted by its tables and slots while it exists. Beyond 48 MiB, a thread empties its cache of dynamic statements, and then that of routines.

**Cost.** Routines whose plans together exceed that size are compiled again from time to time.

**Test.** `test_cached_plans_of_routines_are_bounded` in `tests/fault/test_returned_memory.py`.
