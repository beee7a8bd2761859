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
