# Idle stacks kept the primary out of memory

**Found by** an independent tester (a model).

**How it showed.** After 400 endless recursions at once, the idle primary kept 2 GiB, and refused a sort of 100,000 integers.

**Cause.** Each thread keeps 1,024 idle stacks, with every page that they have touched.

**Fix.** `check_stack_depth` records how far a stack goes beyond 64 KiB. While a thread's stacks have over 16 MiB of such pages, each that becomes idle returns its own.

**Test.** `test_stacks_of_deep_recursions_are_returned` in `tests/fault/test_returned_memory.py`.
