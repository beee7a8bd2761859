# The input of a multirange or a record exceeded the node's memory

**Found by** an independent tester (a model).

**How it showed.** 3.6 MB of bounds such as `1e16000`, or 400 fields of `char(10000000)`, grew the primary beyond 2.5 GiB.

**Cause.** The size was checked only after all parts were built.

**Fix.** It is checked after each part.

**Test.** `test_oversized_value_is_refused_while_it_is_built` in `tests/fault/test_returned_memory.py`.
