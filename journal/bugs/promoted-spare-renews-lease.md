# A promoted spare that could not reach etcd renewed the lease of the pair that it replaced

**Found by** an independent tester of the failover fixes (a model).

**How it showed.** No node reached etcd, but the operator's host did. The members were cut off, and `promote --force` chose the spare. The spare then
reached the standby again, which relayed its lease to the primary. The 20 commits that followed were lost when the spare read the record.

**Cause.** [The lease](cut-off-pair-after-promotion.md) assumes that a spare knows of its own promotion, but the command writes only to etcd.

**Fix.** A node that hears no primary when `promote` inspects it says so in its statuses, and its echoes then renew no lease. That ends with a read of
etcd that starts 2 minutes later.

**The first fix was incomplete.** A tester of it (a model) lost 20 commits in 3 of 3 runs with one more fault: the spare missed the inspection for 2.4 s, and the command
then took its log from the status address, which marks nothing. The mark was also only in memory, so a spare that restarted between the inspection and the write had none.

| option | outcome |
|---|---|
| Refuse a running replica that has not answered the inspection | Not enough for the restart, or for a command that is paused for 2 minutes. |
| Mark every node at its start | Rejected. A pair would stall if etcd failed soon after a start of its spare. |
| Store the mark in the data directory | Rejected. A failed write ends the node, which may be the last one with the data. |
| **Announce the promotion in the record** | Chosen. |

**Second fix.** `promote --force` writes the node's name into the record, inspects that node again, and then replaces exactly that revision. A replica that was running
has answered the inspection. One that starts later renews no lease before it has read a record, and that record has the announcement or the promotion. If the announcement
is gone, so is the revision that the command expects. The second inspection also refuses a node that now hears a primary, or whose log has changed.

A tester of that fix (a model) renamed the pair first. The spare still ran under the former name, and the command took it for a node without a replica. It now inspects the replica under the name that its status shows.

**Cost.** For 2 minutes after `promote`, even without `--force`, such a pair needs etcd for its lease. The record has the optional field `promotion_node_name`, which a
serving primary clears after a failed command. A node of the pair whose `peer_address` the command cannot reach is no longer promoted.

**Tests.** The tests with `renews_no_lease` in `tests/fault/test_restart_without_etcd.py`. The expected failure for the missed inspection ran the command
without `--force`; the test that replaces it writes the promotion.
