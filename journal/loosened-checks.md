# A review of the checks that were changed after failing runs

Before 0.3.0, several checks were changed because a run had failed. A model that had written none of them compared each with its promise.
No restored or added check showed a defect of the product.

## The 3 s bound

3a0dc5ea stopped counting the wait for earlier requests of the same lock. That follows the promise: a holder runs many statements, each with its
own bound, and the first of several waiters that stall together has nobody to excuse it. The 3.434 s that led to the change remain unexplained.

The exemption was too wide, though, because it ignored lock modes. A read that stalled for 5 s passed if another reader of its key sent its COMMIT
2.1 s into the stall. The same held for two inserts into one range, and for `SKIP LOCKED`, which waits for nobody. Now only a conflicting request
excuses a wait. `test_history_checker.py` has the three histories.

## The other changes

| change | verdict |
|---|---|
| Tests wait until a killed gateway's serving process has exited (8edb7d9f) | Kept. The tests need a COMMIT that no gateway serves. One that the process still serves is committed and acknowledged, which breaks no promise. |
| The test of an index build beside a large commit uses a transaction block (78bb812c) | Kept, because only that path still has the lock wait that it aims at. The usual path had lost its test, and now has `test_autocommit_build_applies_a_large_commit_beside_writers`. |
| The generator casts only text to `int4`, and takes only powers of floats (b0429348, beefefe6, 184d8def) | Restored against PostgreSQL 18, with `2.5 ^ 3`. Against 15, `{any}::int4` fails because only 18 casts `bytea`. |
| Dump comparisons strip the names of NOT NULL constraints | Kept: `pg_dump` omits them for a server of version 15. The pattern also matched a CHECK with such a name, and no longer does. |
| `status --wait=30s` after the creation of a replica (d1ba223f) | Kept. Six runs passed without the wait, but a replica's node is briefly not current whenever it changes its source, and nothing promises otherwise. With the wait, every node must be ready. |
| Four reads before cached pages are damaged (112c1420) | Kept. They establish the precondition, since a full pool admits a leaf only when it is used again. |
| A wait for the archive before two restore points are expected (2e77ca03) | Kept. The archive is asynchronous. |
| The silence of a stalling primary counts from a commit before the pause (05001d1e) | Kept. The measured time now includes that commit. The former start could follow the silence's by any time, and the lower bounds still differ by 500 ms. |
| A promotion without a record may report a loss (a2040fd2) | The test now erases the voters' files too, so `MAY BE LOST` is the truth. It had stopped reading the report, and now requires that text and forbids `ARE LOST`. The loss of etcd alone needs no promotion: `test_restored_etcd_needs_no_operator`, `test_running_nodes_rebuild_an_erased_directory`. |
| Generated scripts skip DDL that gives 0A000 | Removed. No statement of four seeds needs it. |
| A write of several rows may give any error of class 22 or 23 | Kept. SQL leaves the order of rows open, and both servers must fail. |
| Schedules compare one waiter at a time, and undo a statement that waits on only one server | Kept. Several waiters race on PostgreSQL, and at most a third of the statements may be undone. Waiter order has its own checks. |

## Tests of 13ff551 that no longer exist

Voters replaced etcd's records and leases, and relays replaced handovers toward gateways. This map is by name and fault, not by each assertion.

| removed tests | successors |
|---|---|
| Leases, and an absent, slow or unwritable etcd: `test_absent_record.py`, `test_restart_without_etcd.py`, `test_unwritable_etcd.py`, parts of `test_etcd_faults.py`, `PartnerLossTest` and `PromotionFenceTest` | `test_every_node_fails_and_rejoins_without_etcd`, `test_members_commit_without_any_other_process`, `test_nodes_report_whether_etcd_takes_writes`, `test_commands_and_handovers_work_while_etcd_is_slow`, `PartnerLossTest` |
| A role change while etcd is unreachable, in `SwitchoverTest`, `LossyLinkTest`, `ReplicaTest` and `test_corruption.py` | The same tests with `Quorum` or `quorum` in their names |
| A primary stops before a forced promotion ends: `PromotionFenceTest`, two in `test_failing_members.py` | No lease enforces that any more, so the operator states it with `--powered-off`. `test_promotion_is_refused_while_members_that_are_cut_off_can_commit`, `test_replaced_members_acknowledge_nothing_when_they_return_behind_a_cut`, `ForcedPromotionTest` |
| A restored or outdated record: `outdated_record_test.cpp`, parts of `OldDisksTest`, `OnlyMemberTest`, `test_promote.py` and `test_witnesses.py` | `OldDisksTest`, `RebootTest`, `ForcedPromotionTest.RefusedCommitIsInDoubtWithoutTheOtherVoters`, `test_report_trusts_a_record_only_if_a_quorum_has_no_later_one`, `test_witnesses.py` |
| Renames and deletions that a restore of etcd undoes: 12 in `test_outdated_directory.py` | Eight in that file, where the pair's record keeps them |
| Handovers for clients that lose the primary: 21 in `SwitchoverTest`, four in `test_packet_loss.py` and `test_partitions.py` | `RelayTest`, `test_gateways_that_lose_the_primary_are_relayed`, `test_lossy_gateway_causes_no_handover`, `test_lossy_gateway_delays_no_relay_for_another_gateway` |
| `test_clones_and_their_originals_do_not_both_commit` | `test_clones_do_not_commit_although_their_originals_are_silent` |
| `test_transaction_continues_after_its_gateway_dies` | `test_gateway_supervisor.py`, `test_tls_session_continues_after_the_serving_process_dies` |

## Tests that were changed with fixes after 9d83aa21

The same review read each test that a fix had changed or replaced, up to 9660f0c9. One case had no successor, and is in
`changed_index_functions.18.sql` again: an index predicate whose function is replaced twice. One check allows more than before. The simulator's
operator now confirms a recovery if a node reports that no other voter ran, because the members then wait instead of trusting old disks. It believed
that report, so a needless wait of this kind passed the random scenarios. It now also needs the verdict of [`WitnessTracker`](bugs/simulator-confirms-needless-wait.md).

## Mutations without a recorded check

`mutation_checks.json` named no check for 39 rules. Each mutant ran against the tests nearest to its rule and then, in most cases, 20 seeds, which is far less than
the script's full search. That caught 34. The others got a scripted test each, which does not depend on a seed's random draws.

| rule | new test |
|---|---|
| A takeover publishes up to the marker | `FencingTest.TakeoverKeepsACommitWhosePublicationWasNotMirrored` |
| The standby stops acknowledging before it takes over | `FencingTest.PrimaryThatResumesDuringASlowTakeoverAcknowledgesNoFurtherCommit` |
| An admission needs the volatile state | `LargeSessionTest.SurvivesATakeoverRightAfterTheAdmissionOfAJoiningNode` |
| A commit record in a bypassed epoch is a witness | `OldDisksTest.LateStandbyOfALostEpochStopsThePrimary` |
| An effect shares a batch with its session record | `WorkerStopTest.RollbackIsNotMirroredBeforeItsSessionRecord` |

The rules that already had a check were not run again.
