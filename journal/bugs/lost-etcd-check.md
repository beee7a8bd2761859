# After slow answers of etcd, one lost request kept a healthy member from acting for seconds

**Found by** a developer (a model), in trials with [a lossy leader of etcd](lossy-etcd-leader.md).

**How it showed.** A standby that lost 60% of its packets replaced the healthy primary. Statements stalled for 16 s, and commits were refused.

**Cause.** [The check before a role change](slow-etcd-handover.md) waits twice as long as the recent probes took. The primary's log fits two such waits of 2 s: one for a request
that an election dropped, and one for a request to the lossy machine. etcd answered the other nodes meanwhile.

**Fix.** While the long probe waits, probes with the usual timeout run beside it. Each of their timeouts moves on to the next endpoint, and the first success ends the check.

**Cost.** A check of a slow etcd makes one more request for each `etcd_timeout`.

**Test.** `PartnerLossTest.LostCheckOfEtcdIsRepeatedBeforeItsTimeout`.

## A test that stalled for 3.6 s

`test_evicted_standby_does_not_take_over_on_a_stale_record` failed once at a load average of 80. Its log shows that the time was etcd's. The primary's check, eviction and admission took about
0.95, 0.75 and 1.19 s, and every node and both gateways had timeouts of requests to the healthy members, from 20 s before the fault until the end.

Three such requests in a row do not fit in 3 s. The check may also have lost time as above, since one of the three endpoints has no leader, but the primary's log of that second was cut off.

Why etcd was that slow is not proven. I suspected the test's Python proxy, which makes two TLS handshakes for each request. But on three cores with six busy loops the test stalled for only 0.5 to 0.7 s,
with or without persistent connections to the proxy, so it is unchanged.
