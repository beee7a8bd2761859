# With a slow etcd, a primary did not hand over

**Found by** an independent tester of failover (a model).

**How it showed.** With etcd requests of 1.7 s, a primary that got SIGTERM exited after 10 s as the primary. `holdfast switchover` failed
from 0.6 s.

**Cause.** The check before a role change waited 250 ms, and relied on a late answer serving the next equal request. But the request names
the record's revision, which each progress write changes. A requested switchover tried only once.

**Fix.** The check waits twice as long as the shorter of the last two periodic probes took, and the primary extends its offer by as much.
A handover makes as few requests as it can: the standby does not repeat the primary's check, progress writes pause so that they do not
defeat its compare-and-swap, and the admission of a candidate needs no check.

**Cost.** A standby that has lost etcd within the last seconds now fences the primary before it finds out. The primary takes the role
back after 1 s, as it did before.

**Later.** At a load average of 80, that check took just over its timeout in one run of the test, and the switchover was abandoned. A requested
switchover now checks twice, so one that etcd does not allow fails one timeout later.

**Tests.** `test_primary_hands_over_while_etcd_is_very_slow` and `SwitchoverTest.RequestSurvivesOneUnansweredCheckOfEtcd`.
