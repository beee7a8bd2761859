# Open: a spare that restarts while etcd is down stops the pair's replies

**Found by** an independent tester of [the lease](cut-off-pair-after-promotion.md) (a model). No release had it.

**How it shows.** etcd has no majority, and the spare restarts. All three nodes run, but no reply leaves until etcd returns. No commit is lost.

**Cause.** Without etcd, only the spare's echoes renew the lease, and a node learns its pair only from etcd. Refused connections cannot count instead,
because a firewall that rejects packets looks the same.

**A failed fix.** Commit 2b34fbb stored the node's pair and peers in its `record` file. If etcd had not answered after 500 ms, the node exchanged statuses
with those peers, and its echoes counted unless its disk showed a promotion. But `promote` writes only to etcd, so the disk proves nothing.

- A tester of the fix (a model) killed the spare between the command's inspection and its write. The restarted spare renewed the lease of the replaced
  pair, and 100 acknowledged commits were lost. Commit fc41f68 made an inspected node remove its stored assignment.
- A second tester (a model) restarted the spare *before* the command, with etcd reachable only from the operator's host, and lost 20 commits. By reading, a spare
  that died twice, or that answered only at its status address, would do the same.

A stall after two faults is milder than a loss after four, so both commits are reverted. A sound fix needs `promote` to get a durable promise from the node
before it writes, and to refuse without one.

**Tests.** In `tests/fault/test_restart_without_etcd.py`, `test_pair_serves_while_its_spare_restarts_without_etcd` is expected to fail, and
`test_promoted_spare_without_etcd_renews_no_lease` guards against that loss. `test_primary_without_a_lease_is_not_in_sync` relied on the reverted fix to
get its lease back, so that case is an expected failure too. Two new cases get it back from etcd, and from a spare that was only paused.
