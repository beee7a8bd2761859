# The gateway's supervisor forked beside the allocator's thread

**Found by** reading, in a search for the product's share in ThreadSanitizer's report on `TlsCrashTest`. That report is about the test's own fork.

**How it showed.** The supervisor had jemalloc's background thread, and the serving process had none. No hang was observed.

**Cause.** The supervisor calls `clone` directly, so no `pthread_atfork` handler runs. A lock that the thread held at that moment would have stayed locked in the child.
The child also left the return of free memory to a thread that it did not have.

**Fix.** The supervisor stops that thread, and each serving process starts its own. The thread of the heap reserve remains in the supervisor, but takes no lock.

**Test.** `test_allocator_thread_runs_in_the_serving_process_and_not_beside_the_fork`.
