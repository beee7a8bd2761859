# With a slow etcd, a takeover waited for three requests in a row

**Found by** a run of `test_pair_commits_and_takes_over_while_every_etcd_request_is_slow` at a load average of 100.

**How it showed.** The longest stall was 1.98 s, and a statement that also waited for a lock took 3.37 s. The logs showed that the spare
followed the standby only 850 ms after the primary's death.

**Cause.** The first guess was a slow connection from the spare. But a standby asks the spare to follow only after its probe of etcd,
and the logs fit a probe of up to 800 ms: its later requests took 420 ms each. They do not show when the probe ended. If the spare then
needs over 250 ms, the probe is repeated. The write of the takeover and that of the admission follow.

**Fix.** The probe keeps a member from stopping a pair that could have continued without etcd. A pair with a dead member cannot. So a member
skips the probe if its partner is known to be dead, and the last periodic probe was slow but succeeded within 3 s. With a fast etcd it
still probes, because that costs little, and reports an outage better than a write that hangs.

**Safety.** The probe is no part of the fencing argument. The write is the same compare-and-swap.

**Cost.** A firewall that rejects connections makes a partner look dead. If a slow etcd fails within 3 s before that, the pair waits for etcd
even after the firewall opens.

**Test.** `PartnerLossTest.ReplacementOfADeadMemberWaitsForOnlyTwoRequestsToASlowEtcd`.
