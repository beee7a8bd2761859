# Simulation

## Problem

The first version of the simulator passed 2,500 seeds of overlapping faults. That says little unless it can fail, so ten
safety rules were removed from the shipped code in turn, with 300 seeds each.

## Results

The first version had network delays of at most 0.2 ms and disk latencies of at most 2 ms. A fault then rarely falls
between two steps of a commit, and a commit that a takeover wrongly voids commits again before anybody looks. The second
version draws delays of up to 20 ms and latencies of up to 30 ms, cuts a node from its peers just before killing it, and
keeps reading the commit that was acknowledged last. A dash means not run again.

| rule removed | seeds that failed, first version | second version | check that caught it |
|---|---|---|---|
| Replies wait for the standby | 45 | - | Stale read; session lost without a recovery |
| Recovery equalizes both logs | 15 | - | Stale read |
| Sync before the compare-and-swap | 6 | - | No progress |
| Admission barrier | 4 | - | No progress |
| Publication waits for the standby's sync | 2 | 0 | Acknowledged commit lost |
| The flush marker follows the sync | 1 | 3 | Acknowledged commit not visible |
| Publication waits until the standby has the marker | 0 | 8 | Acknowledged commit not visible |
| A takeover publishes up to the marker | 0 | 16 | Acknowledged commit not visible |
| No publication during an eviction | 0 | 0 | None |
| Recovery keeps etcd's `published_lsn` | 0 | 0 | None; `transitions_test.cpp` asserts it |

A missing sync on the standby shows to clients only if both members lose power within milliseconds and the primary also
loses its disk. The simulator therefore compares the published and durable LSNs directly, which catches that removal in
263 of 300 seeds. That check also found that a deposed primary reported the role of primary with its successor's epoch until it
stepped down.

Publication during an eviction needs a standby that answers again within the compare-and-swap, and no fault aims at that
window yet.

## Every rule, broken in turn

The third version adds that fault (a brief cut while etcd is slow), invariants on the record in etcd, a probe of waiter
order, and statements that span many frames. `tests/simulation/check_mutations.py` breaks one rule at a time, runs 60 seeds,
then 1,500, and falls back to the scripted and unit tests. The rows come from several runs while the checks were growing.

| rule broken | failing seeds | check that caught it |
|---|---|---|
| Replies wait for the standby | 17 of 60 | A request is out of sequence, because its acknowledged predecessor was lost |
| Replies are held during an admission | 2 of 60 | A request is out of sequence, because its acknowledged predecessor was lost |
| Publication waits for the standby's sync | 55 of 60 | Invariant: a published LSN is synced on both members |
| The flush marker follows the sync | 57 of 60 | Invariant: a published LSN is synced on both members |
| Publication waits until the standby has the marker | 2 of 60 | An acknowledged commit is not visible |
| A takeover publishes up to the marker | 4 of 60 | An acknowledged commit is not visible |
| Nothing is published during an eviction | 3 of 60 | Invariant: nothing is published beyond the record in etcd |
| An epoch start voids pending commits | 53 of 60 | Invariant: nothing is published beyond the record in etcd |
| No commit record without a standby | 11 of 20 | Refusal count and time |
| A pending commit record is never refused | 1 of 60 | Assertion in the transaction table |
| A commit is refused after 5 s | 20 of 20 | Refusal count and time |
| The standby stops acknowledging before it takes over | 2 of 60 | Invariant: nothing is published beyond the record in etcd |
| The WAL is synced before a compare-and-swap | 6 of 60 | Invariant: a published LSN is synced on both members |
| An unanswered compare-and-swap is repeated | 6 of 1500 | No progress after the faults end |
| Members are named by incarnation | 30 of 60 | Assertion in the engine |
| An admission waits for its barrier | 11 of 60 | Invariant: start positions do not decrease |
| An admission needs the volatile state | 3 of 1500 | Assertion in the engine |
| Recovery needs the start position | none | `TransitionsTest.OnlyMemberRecoversOnlyWithEveryPublishedCommit` |
| The only member acts on no record older than its log | none | `TransitionsTest.OnlyMemberKeepsALogThatIsNewerThanTheRecord` |
| Recovery first equalizes both logs | 13 of 60 | No progress after the faults end |
| Recovery compares epochs before LSNs | none | `TransitionsTest.RestartedPairPrefersTheLaterEpochToTheLongerLog` |
| Recovery keeps the published LSN of etcd | 29 of 60 | Invariant: recovery keeps the published LSN |
| A node follows no older epoch | none | `TransitionsTest.SpareTruncatesCopiesOrRefusesAnOlderPrimary` |
| A returning node truncates its log where it diverges | 14 of 60 | No progress after the faults end |
| A checkpoint covers only stable positions | 37 of 60 | Invariant: a checkpoint is synced on both members |
| Replies need a recent acknowledgement | none | `ReplicaTest.PausedPrimarySendsNoReplyAfterTheTakeover` |
| Clients drop replies of superseded epochs | none | `PairClientTest.IgnoresASupersededPrimary` |
| A repeated request does not run again | 36 of 60 | A repeated insert fails |
| An unknown number is rejected | none | `TakeoverTest.RunsARepeatedRequestOnce` |
| An unfinished statement is undone | 10 of 1500 | Wrong row count after a bulk statement |
| A repeated statement keeps its time | none | `TakeoverTest.RepeatsAStatementWithTheSameTime` |
| A role change first checks that etcd answers | none | `ReplicaTest.PairContinuesAfterAPauseWhileEtcdIsDown` |
| A follower that loses its primary reads etcd | none | `ReplicaTest.FollowerTakesOverWithoutHavingHeardOfItsAdmission` |
| An isolated node waits longer | none | `TransitionsTest.StandbyThatHearsNobodyWaitsTwiceAsLong` |
| Locks are mirrored | 56 of 60 | State digests differ |
| A waiter keeps its position | 9 of 60 | Waiter order |
| Cursor positions are mirrored | 28 of 60 | Cursor position |
| Timeouts continue across a takeover | none | `TakeoverTest.RefusesACommitAfterFiveSecondsWithoutAStandby` |
| A commit's outcome outlives its session | 17 of 60 | A commit is visible that its client was told had failed |

For the rules that came with handovers and the wider recovery, the scripted tests ran first, so these have no seed counts.

| rule broken | test that caught it |
|---|---|
| Recovery catches up from a spare | `TransitionsTest.RestartedPairUsesASpareOnlyToExtendTheSharedStream` |
| Recovery respects a start position that has advanced | `OldDisksTest.PairServesNothingThatIsOlderThanTheRecord` |
| A handover offer is valid only in its epoch | `TransitionsTest.StandbyAcceptsOnlyAHandoverOfTheCurrentEpoch` |
| An abandoned handover keeps the published commits | `SimulationTest.SwitchoversKeepTheStateAndSurviveFaults` |
| A primary that hands over drops its unfinished steps | `IsolationTest.HasTheSameOutputWithAndWithoutTakeovers` |
| A stalled data file replaces its member | `DataFileStallTest.PrimaryWithStalledReadsIsReplaced` |

Some rules are caught only by a scripted test. Those about recent acknowledgements and superseded epochs are second layers
behind the reply rule, so breaking one gives no wrong answer. Others need a schedule that random faults avoid, such as the
loss of the only member's disk. Two rules have no mutation, because the model shows no violation without them: that a spare
gets only what the standby has, and that a restarted member follows nobody.

Wrong guesses on the way:

- Six rules first seemed to be caught by exactly one seed of 1,500. That seed failed without any mutation: a damaged page
  stayed unread for 9 s, until its node was the only member and could not copy its file to anybody. Background verification
  now narrows that window, and the script first checks that the unchanged sources pass.
- Five rules survived every test until each got an invariant or a scripted schedule: stable checkpoints, the recent
  acknowledgement, epochs before LSNs, the check that etcd answers, and a follower's reading of etcd.
- No seed found the two faults of implicit locks in [versions-and-locks.md](versions-and-locks.md), because the workload has
  no upsert and never uses the result of a rolled-back insert. The simulator varies schedules, not statements.

## 100,000 seeds

Seeds from 500,000 on at commit 85a9737: 72,000 `overlapping`, 16,000 `switchover`, and 4,000 each of `single`,
`no-standby` and `primary-crash`. None failed, in 49.7 million commits and 41,833 refusals. Other sets of 100,000
seeds passed at 086eeb9 and 89bc749.

In a fourth set, from 700,000 on at da3e033, seed 720302 failed with no progress. A corrupt member first read a stale record
that named it the only member, and so opened its log. Pair recovery then took that log for the longer one and waited for an
operator, although the partner's was intact and as long. A member without intact data now always counts as behind.

| path | times taken |
|---|---|
| takeover | 648419 |
| eviction | 95825 |
| admission | 928941 |
| cancelled admission | 7229 |
| handover | 502560 |
| abandoned handover | 5727 |
| handover for clients | 5514 |
| stopping member | 35019 |
| deposed primary | 27217 |
| recovery | 303401 |
| wait in pair recovery | 117867 |
| lost compare-and-swap | 9729 |
| repeated compare-and-swap | 32279 |
| log truncation | 40299 |
| rebuild of a diverged state | 7396 |
| catch-up from the WAL | 169561 |
| copy to an empty node | 217207 |
| copy to a corrupt node | 10672 |
| copy after WAL recycling | 32072 |
| copy after a diverged checkpoint | 0 |
| interrupted copy | 4188 |
| WAL replaced after an interrupted install | 1238 |
| checkpoint | 3370997 |
| exit on a disk fault | 57686 |

A copy after a diverged checkpoint never happened: the rule of stable checkpoints prevents it unless two disks lose data.

With session workers, seeds from 80,000,000 on found two faults that the fixed set had missed. In seed 80004584 a takeover
restarted an autocommit INSERT, its 0.26 s counted as execution, and the refusal came after 5.27 s. In about one seed of 1,200, a
feed read the silence of a connection that had closed during a WAL read, and crashed.

Of 103,400 further seeds at f5a4568, 80113264 reported unequal digests. The fault was in the check. A digest needs an idle state and
reads every page, which took 0.5 s on a slow disk. Meanwhile the primary handed over because of that disk, so its digest began at LSN 11667
and ended at 11679, after an epoch start and a SELECT. Computed again, all three digests were equal, and no node had rebuilt its state. The
check now repeats a failed comparison if the epoch changed during it, at most twice, and still ends only with equal digests.

That SELECT had taken 14 s, which looked like a stuck request. It came from a read probe that is connected to one node only, and
that node was not the primary for those 14 s. But nothing checked that such a probe is ever answered, so a run now ends by waiting for
the primary's probe.

## Mutations with session workers

The script first copied and built the whole project, and then ran one rule at a time. A mutant now repeats only the build steps that its edits
affect, stops at the first failing seed, and runs beside the others. Linking the mutated objects ahead of the unchanged archives was simpler,
but failed for test programs that lack those objects' dependencies.

Of 72 rules, one had lost its check: that a follower reads etcd when it loses its primary. The fence for forced promotions reads the record
every second anyway, and the test allowed 2 s. It now also requires the follower to know of its admission within `failure_timeout`.

Another, that a handover drops unfinished steps, was caught only while one seed's switchover happened to fall inside a statement that had taken
an advisory lock. A change of the frame boundaries ended that, so the schedule now has a scripted test. A first version with row locks and cursors
caught nothing, because an unwinding statement changes only its session's advisory lock counts and sequence values.

On commit 075fbf8, all 72 mutants were caught, and 101,000 new seeds from 90,020,000 passed in all eight scenarios.
