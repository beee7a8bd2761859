# Before Linux 6.13, stacks beyond the first 16,384 had no guard page

**Found by** a model that read the journal for known faults. No run showed it.

**How it would show.** With more than 16,384 requests suspended at once, a recursion that lacks `check_stack_depth()`, such as a
destructor's, would overwrite the stack of another request instead of ending the node.

**Cause.** Without `MADV_GUARD_INSTALL`, a guard needs `mprotect`, which splits a mapping, and a process has 65,530 mappings.

**Fix.** Only a running stack can overflow. A stack without a guard of its own gets one at each resumption, and loses it when it suspends,
so that the mappings merge again.

**Cost.** Two `mprotect` calls for each switch to such a stack, on those kernels only. Not measured.

**Test.** `FiberTest.StackBeyondTheLimitOfMappingsHasAGuardWhileItRuns`, which makes `madvise` fail.
