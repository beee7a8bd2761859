# With a long `failure_timeout`, the loss of etcd alone stopped a pair

**Found by** an independent tester of the operator's tools (a model), in [the lease](cut-off-pair-after-promotion.md). No release had it.

**How it showed.** With `failure_timeout = "30s"`, no reply left while etcd was down, although all three nodes ran. With 10 s, replies stalled most of the time.

**Cause.** The lease lasts 2.5 s, but the statuses that renew it were sent every fifth of `failure_timeout`.

**Fix.** The tick, which paces statuses and timeout checks, is at most 250 ms. Timeouts up to 2.5 s are unaffected.

**Test.** `test_pair_with_a_long_failure_timeout_serves_without_etcd`.
