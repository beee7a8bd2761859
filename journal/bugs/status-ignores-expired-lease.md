# `status` reported a pair in sync while an expired lease held every reply

**Found by** an independent tester of the operator's tools (a model), in [the lease](cut-off-pair-after-promotion.md). No release had it.

**How it showed.** The members reached neither etcd nor the spare. `holdfast status` exited with 0, and `holdfast_in_sync` stayed 1.

**Cause.** Only the log mentioned the lease.

**Fix.** A primary whose lease has been expired for 1 s is not in sync, and its activity says that it holds all replies.

**Test.** `test_primary_without_a_lease_is_not_in_sync`.
