# A spare that restarted while etcd was down stopped the pair's replies

**Found by** an independent tester of [the lease](cut-off-pair-after-promotion.md) (a model). No release had it.

**How it showed.** etcd had no majority, and the spare restarted. All three nodes ran, but no reply left until etcd returned.

**Cause.** Without etcd, only the spare's echoes renew the lease, and a node learned its pair only from etcd. Refused connections cannot count instead,
because a firewall that rejects packets looks the same.

**Fix.** The `record` file also holds the node's pair, address and peers. If etcd has not answered 500 ms after the start, the node runs a replica with those.
The name may have passed to other data meanwhile, so that replica never reads the record: it takes no role and only exchanges statuses. The first
assignment from etcd replaces it.

Three more rules keep that safe.

- The spare may itself have been promoted. Its echoes count only if neither its log nor its stored record is later than the pair's record.
- The disk does not show a promotion that was written after the spare died. A tester of the fix (a model) lost 100 commits that way. So a node that hears no primary
  removes its assignment from the file before it answers `promote`, and stores it again when etcd has answered 2 minutes later, or after a restart. What remains is a node that
  restarts, reads etcd and dies again between the inspection and the write, or that answers the command only at its status address.
- A node that never reaches etcd would answer for ever without following. A peer without a record therefore counts as silent, and the pool replaces it.

**Cost.** A node that waits over 500 ms for etcd opens its data twice. A spare that returns with an empty directory still needs etcd, and so does one that `promote` has just inspected.

**Tests.** `tests/fault/test_restart_without_etcd.py`.
