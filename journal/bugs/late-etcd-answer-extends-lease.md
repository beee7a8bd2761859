# A late answer from etcd extended the lease, so a replaced pair acknowledged commits

**Found by** a tester of the lease against forced promotions (a model).

**How it showed.** The members were cut off from the spare, and etcd's answers reached them 4.5 s late. Up to 36 commits that began after
`promote --force` had returned were acknowledged, and lost.

**Cause.** The etcd client serves a request with the answer to an equal, earlier one, so that callers make progress on a slow etcd. The lease
counted from the start of the later request.

**Fix.** An answer carries the time at which its own request was sent, and the lease counts from that.

**Cost.** A pair whose spare is down holds its replies while etcd's answers take longer than about 2 s.

**Test.** `test_late_answers_from_etcd_do_not_extend_the_lease`.
