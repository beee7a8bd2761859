# An orderly stop during a handover was not recorded

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After SIGTERM on all nodes within milliseconds, the moved pair needed a forced promotion.

**Cause.** Only a serving primary recorded its exit. One that had demoted itself did not, nor did a standby whose takeover was on its way to etcd.

**Fix.** The node that the record names as the primary records its exit, whatever it does now. A standby that has stopped following does the same, and that
write either prevents its takeover or returns the record that it must amend.

**Test.** `test_stop_during_a_handover_is_recorded` in `tests/fault/test_fleet.py`. It depends on a race, so it tries several delays.
