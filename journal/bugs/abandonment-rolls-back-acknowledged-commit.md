# `holdfast_abandon_pair` rolled back a COMMIT that had succeeded

**Found by** reading, after [the fix for late decisions](abandoned-coordinator-decisions.md).

**How it showed.** All participants of a commit lost their nodes after their votes. The gateway released the reply after 5 s. The coordinator was then lost and abandoned, and the participants rolled back their branches without a message.

**Cause.** The participants took "nobody has committed" as proof that no client had a reply. That does not hold for a reply that the gateway has released without them.

**Fix.** Before a remaining pair stores the removal, it waits for its branches of that coordinator that have writes. A coordinator that runs decides them. After 10 s the statement fails with 55000, and names a branch.
The administrator starts the coordinator, or commits the branch. `holdfast.roll_back_in_doubt = on` gives up the rest as before. A late reply of a running coordinator thus has no branch left to contradict it, unless that setting was used.

| rejected | why |
|---|---|
| Commit a branch whose coordinator is absent | The coordinator may have rolled back after the votes, and the client may have that error |
| Hold the reply until one participant has the decision | Every database's `COMMIT` would depend on the return of its participants |
| Refuse only if the participant has had an outage | It cannot know that the gateway could not reach it |

**Cost.** The loss of a coordinator under load usually leaves branches in doubt, so its abandonment takes one more step, even if no client has had a reply. The abandonment of a running pair under load can take up to 10 s longer on the first pair, and as long again on the others.

**Tests.** `tests/distributed/test_abandoned_coordinator.py`. Two earlier tests of the participants' own decision now set `holdfast.roll_back_in_doubt`, and are otherwise unchanged.
