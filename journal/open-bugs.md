# Open bugs without a test, and what has not been checked

The README's [known issues](../README.md#known-issues) describe each open bug. `git grep xfail tests` finds their tests.

## Bugs without a test

| bug | evidence | why there is no test |
|---|---|---|
| An abandoned pair acknowledges commits | An independent tester (a model): 3 to 8 lost inserts in each of 4 runs | The window is a race of 0.3 to 0.6 s. No fix was tried: a fence needs a lease from the other pairs, on which every commit would depend. |
| A slow subscriber delays the queries of an idle pair | An independent tester (a model); a regression of 670b99ae | It would be a speed target. `is_falling_behind` compares with the lowest lag ever, and should also require that the lag has not shrunk lately. |
| A concurrent index build or drop fails a writer with 40P01 | One run of `test_index_builds.py`, whose writers now tolerate it | The cause is unknown. |
| A restarted routine with a failed block and a clock read gets 40P01 | An independent tester (a model): 19 times in 164 takeovers. Without an injected fault, 3 times in 29,433 transactions, and never in 4,771 before 215dd3dd. | The cause is unknown, and a regression is not ruled out. |
| A restore to before the repair of a shard map; [a new database's name](bugs/new-database-is-unknown-to-gateway.md); a zone's index in another session | An independent tester (a model), or failed tests | Not attempted |
| `last_value` after the loss of an isolated pair; an INSERT behind an outdated shard map; session state from `set_config`; a routine with over 131,072 locks; printing a large array of times | Reading | Not attempted |
| A slot whose WAL only failed disks had; a slot without a subscription after a stop of every node; large updates of a subscribed table without a key | Reading | Not attempted |
| A deferrable unique constraint, and a reference that a cascade can change, are not checked in turn with `AFTER` triggers. `CREATE TABLE AS` of a constant `CASE` keeps collation C. `'"\ud800"'::json ->> 0` is accepted. | Comparison with PostgreSQL 18 | Not attempted |
| In a distributed database: a view with `LIMIT`, `DISTINCT` or a window is gathered without the outer conditions; a `BEFORE ROW` trigger's setting does not reach the source of `INSERT ... SELECT`; `current_query()` has only part of a redirected script of over 64 statements | Reading | Not attempted |
| Creating many partitions, and appending to an array in a record's field, take quadratic time | Reading | It would be a speed target. |

## Seen once by an independent tester (a model), and not followed

- Two clients of a differential load hung, and did not again. One transaction took 40 s under double faults without a spare. A stall of 4 s occurred while a drained pair's links were cut.
- `test_archive[postgres18---jobs=4]` failed once, without a kept output. At a load average over 200, so did `test_lock_wait_can_be_cancelled_after_a_kill` and `test_workloads_detect_weaker_statements[1]`.
- Another pair's damaged restore point fails `--target-name` of a distributed database. `archive enable` fails on a replica. `drain-pair` waits for transactions that only read a copied table.
- After an upgrade, a polymorphic partition key over a domain keeps its old meaning, so its dump may not load. `DROP SUBSCRIPTION` just after a `RENAME` gave 08006.
- By reading, the gateway's idle timer ignores the grace period after a takeover, and a rolled-back `RESTART` may leave a sequence's bound lowered.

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
