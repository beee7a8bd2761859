# Open bugs without a test, and what has not been checked

The README's [known issues](../README.md#known-issues) describe each open bug. `git grep xfail tests` finds their tests.

## Bugs without a test

| bug | evidence | why there is no test |
|---|---|---|
| An abandoned pair that is cut off from the first pair serves a gateway without etcd | Reading | Only [a lease](bugs/abandoned-pair-commits.md) would close it, which would stop every pair with the first. |
| [A late or undelivered decision](bugs/abandoned-coordinator-decisions.md) of an abandoned coordinator whose participants were all down | Reading | Not attempted |
| A late arbiter that saw a later generation, but none of the lost commits, does not report the members' old disks | Reading | Not attempted: the record of a recovery would need a new field. |
| Pairs that 0.3.0 promoted or restored are not compared at the upgrade | An independent tester (a model) | Not attempted |
| A restarted routine with a failed block gets 40P01 after two takeovers, or in a cycle across pairs | Reading | [The cause after one takeover](bugs/inherited-wait-closes-cycle.md) is fixed: 4 errors in 381 takeovers before, and none in 296 after. The load that first showed it was not run again. |
| A deadlock across pairs without a commonly reachable pair | Reading | It needs cut links between several pairs, which only the simulator has, and that has no expected failures. |
| `last_value` after the loss of an isolated pair; an INSERT behind an outdated shard map; a routine with over 131,072 locks; a gateway's uncounted memory; large bound parameters; a restore of a promoted first pair with a drained pair in its map | Reading | Not attempted |
| A slot whose WAL only failed disks had; a slot without a subscription after the loss of its client and a takeover | Reading | Not attempted |
| 53100 for over 8 KiB of notifications, or a prepared transaction that only holds locks; a join of pairs with equally changed built-in objects | Reading | Not attempted |
| A statement that violates both a deferrable unique key and a reference, beside a cascade and triggers, can report 23503 instead of 23505 | 8 of 3,200 generated statements, compared with PostgreSQL 18 | A side effect of [checking in turn](bugs/checks-out-of-turn-with-triggers.md), which removed 140 other differences |
| An unnamed query that starts with an `ALTER TABLE` gets 0A000 | 53 errors in one load run, against 379 before [the fix](bugs/unnamed-query-fails-behind-alter-table.md) | It is a race between Parse and Execute. |
| `SKIP LOCKED` under an outer limit with a volatile condition or a self-join | Reading | Not attempted |
| In a distributed database, a view with `LIMIT`, `DISTINCT` or a window is gathered without the outer conditions | Reading | Not attempted |
| Creating many partitions, and appending to an array in a record's field, take quadratic time | Reading | It would be a speed target. |

## Seen once by an independent tester (a model), and not followed

- Two clients of a differential load hung, and did not again. One transaction took 40 s under double faults without a spare. A stall of 4 s occurred while a drained pair's links were cut.
- At a load average over 200, `test_lock_wait_can_be_cancelled_after_a_kill` and `test_workloads_detect_weaker_statements[1]` failed once. At about 90, so did a fault test whose name was not kept.
- At a load average of 40 to 106, statements beside shard moves and `DROP INDEX CONCURRENTLY` took 3.0 to 4.8 s. A subscribed UPDATE of 60,000 rows without a key had not ended after 120 s.
- `archive enable` fails on a replica. `drain-pair` waits for transactions that only read a copied table. During a repair, the error for a table that one pair lacks names its id, and a lost `RENAME VALUE` cannot be repeated.
- The upgrade's `DELETE ... WHERE false` rebuilt a copied table's index on one pair only. A promotion advanced a restarted sequence to its `START`.
- After an upgrade, a polymorphic partition key over a domain keeps its old meaning, so its dump may not load. `DROP SUBSCRIPTION` just after a `RENAME` gave 08006.
- By reading, `drain-pair` says of any unreachable pair outside the database that it can be deleted, and sequence values of 0.3.0 have no bounds after an abandonment.
- With one more idle timer on each node, seed 50 of `PromisesHoldUnderOverlappingFaults` waited for `confirm-recovery` where the simulator expects none: the only arbiter had been removed 165 ms before a total power loss. Nothing was lost, and 200 other seeds passed.

## Not checked since 38efb546

- `.ci/run` has not run to its end since 99d74400, because the host withheld up to a third of the CPU time. At cb47f21f, ctest and pytest outside `tests/fault` passed, as did about 350 of the 1,008 fault tests.
  One of the first 150 failed at a load average of about 90, and the run was stopped before it printed the name. clang-tidy ran only on changed files.
  Each worker keeps the idle `shared_cluster` of `tests/distributed` until the end of its run, which took about ten cores.
- No build with sanitizers. Of the mutations, only the 39 without a recorded check were run; all are detected now.
- `bench/peak --fault kill pause` ran once, for 40 s at 99d74400. It lost and refused nothing, with stalls of 83 and 282 ms; its p99 of 108 ms includes both rejoins, and was not compared with an earlier version.
  [64 pairs on separate machines](where-the-time-goes.md) ran only at 9d83aa21.
- Independent testers (models) tried the fixes in groups, and about 40 of their finds were regressions of those fixes. These have had no tester: 5b9b9907, dffa3142, 4c4374b5, 8c504f61, 54fb11c5, 04678dfb, the promotions and
  restores of f8066498, and the deferred checks of `DROP SUBSCRIPTION`. The tests of dffa3142, f8066498, 4c4374b5 and several of 736f3ae8 were not run without their fixes.
- Recorded histories have not checked the 3 s bound, because the machine was overloaded. Upgrades and dumps were barely tested, and 24f5cdbd, 6eb421e8 and the reading of a peer's WAL not at all by a tester.
- These open bugs have had no attempt in code: an only member's damaged page, the space for a rollback's undo, a quorum without dedicated arbiters, another `tzdata`, and those in `test_known_differences.py`, `test_key_evaluation.py` and `test_statement_context.py`.
- At a load average of 130 to 155, nine fault tests exceeded the 3 s or 5 s bound, eight of them within the same 20 s. Whether anything but the overload contributed was not examined.
- [The relaxed checks](loosened-checks.md) have been reviewed, but not these: `test_first_scan_keeps_up_with_a_writer_that_is_faster` passes with 3,000 rows and batches of 5, which is weaker than its expected failure with 20,000 and 50;
  that load had not ended after 179 s on an overloaded machine. `test_build_ends_beside_transactions_that_each_take_it_seconds` stops its writer once the build has ended, and `test_cycle_through_concurrent_ddl_is_broken` closes its cycle with `LOCK`.
  A reviewer found `test_lookup_by_a_zone_does_not_depend_on_the_writer` weaker than its predecessor: as in PostgreSQL 18, the index is no longer unique across zones.
- Most of the limits that the manual states in place of a promise have not been reviewed.
