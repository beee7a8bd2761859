# A replicated change that crashed the primary also crashed its successor

**Found by** an independent tester (a model).

**How it showed.** One change ended two of three nodes, and did so again after each restart.

**Cause.** A crash notice names a session and a request. The next primary's worker sent the same change in a new session.

**Fix.** All requests and threads of a worker have a label made of the subscription's id and version. A primary that has had a notice with it refuses the worker, which then disables the subscription, so that restarted nodes do not try it either. `ALTER SUBSCRIPTION` changes the version.

**Cost.** Each request of a worker makes one call to the write thread. An unrelated fault that strikes within a worker's request disables its subscription too. A SIGKILL, as by the kernel for lack of memory, sends no notice.

**Test.** `test_change_that_crashes_a_primary_disables_the_subscription`.
