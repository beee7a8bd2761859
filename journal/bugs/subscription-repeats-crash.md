# A replicated change that crashed the primary also crashed its successor

**Found by** an independent tester (a model).

**How it showed.** One change ended two of three nodes, and did so again after each restart.

**Cause.** A crash notice names a session and a request. The next primary's worker sent the same change in a new session.

**Fix.** All requests and threads of a worker have a label made of the subscription's id and version. A primary that has had a notice with it refuses the worker, which then disables the subscription, so that restarted nodes do not try it either. `ALTER SUBSCRIPTION` changes the version.

**Second fix.** A sender that had crashed the publisher's primary was repeated too, when its subscriber reconnected. Its requests now have a label made of the slot's name and the minute, and a primary refuses those of that minute and the previous one.
So such a crash recurs at most once a minute, and an unrelated one needs no operator.

**Still open: a kill.** A count of the takeovers during one change would detect it. But a rolling restart during a long copy has the same count, and would disable a healthy subscription, whose slot then fills the publisher's disk. That was not built.

**Cost.** Each request of a worker makes one call to the write thread. An unrelated fault that strikes within a worker's request disables its subscription too. A SIGKILL, as by the kernel for lack of memory, sends no notice.

**Tests.** `test_stream_that_crashes_a_primary_is_not_repeated`, the expected failure `test_change_that_gets_three_primaries_killed_disables_the_subscription`, and `test_change_that_crashes_a_primary_disables_the_subscription`.
