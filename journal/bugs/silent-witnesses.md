# Members on old disks resume without a commit if every witness is silent

**Found by** the developers, and shown by an independent tester of failover (a model).

**How it shows.** All nodes and gateways die within `progress_interval` of a commit. Both members' disks return to snapshots from before it,
and the spare stays down. The pair serves without the commit, and stops when the spare returns.

**Why it is not fixed.** The members' disks, etcd and every running process are then in exactly the state of an ordinary power failure at
the time of the snapshots, after which the pair must resume without its spare. No rule can refuse in one case and serve in the other. The
states differ only if something else remembers each commit before it is acknowledged.

| option | why not |
|---|---|
| A write to etcd before each acknowledgement | Commits would stop with etcd, and take its latency. |
| Wait for the spare without limit | A pair would not survive a power failure that also breaks the spare. Nor is the spare sure to have the commit, because nothing waits for it. |
| Wait for the spare's sync before each acknowledgement | A third synchronous copy, whose failure then needs a role change too. |

**To avoid it,** stop the pair in order before restoring disks, which records the last commit in etcd, or start the spare with the members.

**Since then,** the members wait for their spare, and a third disk records commits and generations. [old-disks.md](../old-disks.md) has the present rules, what remains, and the tests.

## The only arbiter that ran later is absent

A reviewer (a model) showed this case on real processes, in 4 of 4 runs. The spare and one arbiter stop at the members' snapshots. The other arbiter sees a later generation and a commit,
and is absent when the members start from those snapshots.

**No rule can refuse this recovery.** In a second run, every node loses power at the moment of the snapshots, and the same arbiter does not start again. The four voters that start have the same
disks in both runs, and etcd has the same record unless it has stored the later commit, which it does within `progress_interval` if it is up. The pair must resume in the second run, so it does in the first.

| option, not built | why not |
|---|---|
| Rebooted members wait for every voter | Every power failure that breaks one arbiter would need an operator. |
| A commit, or a generation, needs two witnesses | Two members could not commit alone. If they continue with a mark instead, that mark is written after the snapshots, and is lost with them. |
| The members wait a little longer for the arbiter | They already wait `silent_witness`. Any bound leaves the same case. |

**The loss is detected when that arbiter returns.** It keeps the commit [through the new epoch](late-voter-loses-witnessed-commit.md), the pair stops, and `promote` reports that commits are lost.
`test_only_arbiter_that_ran_after_the_snapshots_stops_the_pair_when_it_returns` now checks that on real processes; it needed no change.

An arbiter that stopped after a later generation, but before the first lost commit, reports nothing. Its generation shows that the disks were old, but not that anything was committed. To use it, the record of the
recovery would have to name the members' generation. That was not built: it changes the record's format, and recovers no commit.

The expected failure is `test_members_on_old_disks_wait_for_the_only_arbiter_that_ran_after_the_snapshots`.
