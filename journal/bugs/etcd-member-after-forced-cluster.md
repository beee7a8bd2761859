# Adding an etcd member after a double failure stopped the promoted pair

**Found by** an independent tester of the operator's tools (a model), who followed the manual word for word.

**How it showed.** After `ETCD_FORCE_NEW_CLUSTER`, "Lost etcd member" made the majority two of two. The new member exited with `member count is unequal`,
so etcd had no majority, and the pair, whose spare was lost too, stopped replying. No step of the manual repaired that.

**Cause.** The procedure was written for a cluster of three. It kept the three names in `ETCD_INITIAL_CLUSTER`, ran `etcdctl` on a machine that
may be lost, and added a voting member before it ran.

**Fix.** All commands run on the new member's machine, take `ETCD_INITIAL_CLUSTER` from `member add`, and add a learner, which is promoted when it has caught up.
Correcting only the list would still have left etcd without a majority until the member started.

**Failed attempt.** The first version deleted both `ETCD_INITIAL_CLUSTER` settings before `member add` supplied new ones. A tester of the fix (a model) showed that if that command failed, the member started as an empty
cluster of its own, and that the shorter list later kept it out of "Lost etcd data". The second version kept the list and set the state to `existing`. Another tester (a model) showed that if
`member remove` failed too, the member started empty under its old identity and elected a lagging one, so that a pair served from an outdated record. Now nothing is deleted or started
unless `member add` succeeds, as that tester proposed. [A related bug](empty-etcd-member-votes.md) needed no command at all.

**Cost.** None; the program is unchanged.

**Test.** `tests/fault/test_etcd_member_replacement.py` runs the commands of the manual itself, beside a workload.
