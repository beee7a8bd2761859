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
A later change of that oracle, which [excused a wait after a voter's removal](bugs/removed-witness-needs-confirmation.md), was less strict and is undone.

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

## Every test line that was removed or changed from 38efb546 to 9ffa87a3

Another model, which had written none of the changes, read them. It left out `test_index_builds.py`.

| change | verdict |
|---|---|
| `test_first_scan_keeps_up_with_a_writer_that_is_faster` got 3,000 rows and batches of 5 (a0f5c765) | Loosened, and restored as an expected failure. The throttle admits half a row for each row that the build applies, and more for the sort and before it starts. The rounds add up to about 1.5 times the table, and the writer stops at 1.25 times. With a writer that did not stop, the build ended at batches 605, 636, 667 and 751, against the 500 allowed. The test takes 90 s on a busy machine, and cannot fail sooner. The smaller load stays as `test_first_scan_throttles_a_writer_of_small_transactions`. |
| `test_build_ends_beside_transactions_that_each_take_it_seconds` stops once the build has ended | Kept. The build has the same load, and must still end before the 20th batch does. |
| `test_cycle_through_concurrent_ddl_is_broken` closes its cycle with `LOCK` | Kept, because a build no longer blocks the former write. That schedule had no test left, and is now `test_writer_for_which_concurrent_ddl_waits_is_not_stuck_on_another_pair`. |
| `test_lookup_by_a_zone_does_not_depend_on_the_writer` upserts before it changes the zone (72742657) | Kept, because the former result differed from PostgreSQL 18's. The former order is compared with that server in `test_upsert_by_an_abbreviation_from_another_zone_matches_postgres`. |
| Role changes no longer wait for an open password change | The new tests never checked that the password's commit keeps those changes, and had dropped `NOLOGIN`. `test_password_change_keeps_the_role_changes_that_overtook_it` does both. The timeout of 5 s instead of 200 ms is as strict, since the holder stays open. |
| `test_restarted_handlers.py`, `test_subscription_limits.py`, `test_forced_promotion.py`, `test_job_queues.py`, `test_asyncpg_user_types.py` | Kept. Each runs at least the former statements, and asserts more. |
| Cases left `test_known_differences.py` and `test_open_bugs.py` | Kept. They are ordinary tests now, in the scripts `element_domains`, `search_order`, `stored_abbreviations` and `changed_index_functions`, and in `test_lost_sessions.py` and `test_job_queues.py`. |
| Generated scripts no longer bound their refused statements | Stricter: every refusal is now a difference. |
| `SuspendsAndResumesAPortal` expects no BindComplete before 0A000 | Kept. It is still an exact comparison; see [the fix](bugs/stale-statement-after-bind-complete.md). |
| `test_gateway_supervisor.py`, `test_archive_losses.py`, `test_zones.py`, `test_archive.py`, `test_crashing_request.py`, `test_subscriptions.py`, `test_released_data.py`, `test_partial_commits.py`, `forced_promotion.py`, `site_test.cpp`, and the other fixtures | Only imports, moved helpers, new parameters and new tests. |
| `mutation_checks.json`, `fault_injector.h` | No check was removed. The simulator's operator confirms in fewer cases. |

## Limits that the manual gained after 38efb546

These give up something that 38efb546 promised or accepted. That was judged by its manual, without running it. Each got an expected failure. Those of the disk, the memory, the session's state and the default settings have since been fixed.

| limit | test |
|---|---|
| Old snapshots of both members go unnoticed while the only arbiter that ran later is absent | `test_members_on_old_disks_wait_for_the_only_arbiter_that_ran_after_the_snapshots` |
| Members that have outlived the other voters need `confirm-recovery`, even when all are back | `test_members_on_current_disks_resume_after_they_have_outlived_the_other_voters` |
| On an exhausted disk, `PREPARE TRANSACTION` and some commits fail | `test_open_transaction_ends_on_an_exhausted_disk` |
| A small `PREPARE TRANSACTION` counts as large | `test_small_transaction_is_prepared_while_others_commit` |
| A distributed session's state ends at 48 MiB, not 64 | `test_statements_of_57_mib_follow_their_connection` |
| A pair with changed default settings cannot join a database | `test_pairs_with_equal_default_settings_can_join` |
| Five kinds of distributed statement get 0A000. They could give wrong answers before | `tests/distributed/test_former_statements.py` |

The bounds on notices and on expanded expressions replace stalls and crashes, and weaken no promise.

## The bound of a session's state

Another model, which had not written the change, read 145ee45f. `test_statement_is_refused_before_the_state_is_too_large_to_move` prepares five statements of 15 MB instead of four. It is kept:
four (57 MiB) are now within the bound, and `test_statements_of_57_mib_follow_their_connection` asserts that they move. The fifth is the first that exceeds it, and the error and the use of the connection afterwards are asserted as before.
It was weaker in one respect: five have 72 MiB, so a bound between 64 and 72 MiB, which admits a state that cannot move, would have passed. Four excluded every bound over 57 MiB.
`test_largest_accepted_state_follows_its_connection` closes that gap: it fills the state in steps of 500 kB until the refusal, and then moves it.

## Tests that were changed after 9ffa87a3

A model that had not written the change read each of these.

| change | verdict |
|---|---|
| The setups of `test_slot_space.py` and `test_corruption.py` (7909e7d2) | Kept. They are as strict, and the assertion that the reader suggested was added. |
| A restore into PostgreSQL uses one job (98be136e) | Kept. [The deadlock is PostgreSQL's](bugs/parallel-restore-into-postgres-deadlocks.md), and restores into Holdfast still use four. |
| The tests that 280f610b, 6656285a, f899df43 and a00f69f0 changed | Kept. They got shared helpers, more seeds and more parameters. |
| Two tests of abandoned coordinators set `holdfast.roll_back_in_doubt` (eed5e7c1) | Kept. Their assertions are unchanged, and `test_abandoned_coordinator.py` covers the default. |
| A timeout in `test_abandoned_pair_reads.py` grew from 10 s to 30 s | Restored. |
