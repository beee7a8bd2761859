# Open bugs without a test, and what has not been checked

The README's [known issues](../README.md#known-issues) describe each open bug. `git grep xfail tests` finds their tests.

## Bugs without a test

| bug | evidence | why there is no test |
|---|---|---|
| Queries of an abandoned pair before it has stored the new map | Reading | Not attempted |
| [A late reply](bugs/abandoned-coordinator-decisions.md) of an abandoned coordinator, after an administrator has given up its branches and while all participants are down | Reading | Not attempted |
| A late arbiter that saw a later generation, but none of the lost commits, does not report the members' old disks | Reading | Not attempted: the record of a recovery would need a new field. |
| A recovery that is confirmed for another cause skips the check for old disks, so a pair of a distributed database is not compared | Reading | Not attempted |
| A restarted routine with a failed block gets 40P01 after two takeovers, or in a cycle across pairs | Reading | [The cause after one takeover](bugs/inherited-wait-closes-cycle.md) is fixed: 4 errors in 381 takeovers before, and none in 296 after. The load that first showed it was not run again. |
| A deadlock across pairs without a commonly reachable pair | Reading | It needs cut links between several pairs, which only the simulator has, and that has no expected failures. |
| A routine with over 131,072 locks; a gateway's uncounted memory; large bound parameters; 40001 beside the build of an index on nested routines | Reading | Not attempted |
| A join of pairs with equally changed built-in objects | Reading | Not attempted |
| An unnamed query that starts with an `ALTER TABLE` gets 0A000 | 53 errors in one load run, against 379 before [the fix](bugs/unnamed-query-fails-behind-alter-table.md) | It is a race between Parse and Execute. |
| `SKIP LOCKED` under an outer limit with a volatile condition or a self-join | Reading | Not attempted |
| A subscription scans a table without a key for each change | 6 ms a row in 60,000 rows, and 0.2 ms with the search condition repeated outside the `ctid` test | It would be a speed target. |
| Creating many partitions, and appending to an array in a record's field, take quadratic time | Reading | It would be a speed target. |

## Seen once by an independent tester (a model), and not followed

- Two clients of a differential load hung, and did not again. One transaction took 40 s under double faults without a spare. A stall of 4 s occurred while a drained pair's links were cut.
- At a load average over 200, `test_lock_wait_can_be_cancelled_after_a_kill` and `test_workloads_detect_weaker_statements[1]` failed once. At about 90, so did a fault test whose name was not kept.
- At a load average of 40 to 106, statements beside shard moves and `DROP INDEX CONCURRENTLY` took 3.0 to 4.8 s.
- `drain-pair` waits for transactions that only read a copied table. During a repair, the error for a table that one pair lacks names its id, and a lost `RENAME VALUE` cannot be repeated.
- The upgrade's `DELETE ... WHERE false` rebuilt a copied table's index on one pair only. A promotion advanced a restarted sequence to its `START`.
- Of 4,830 generated statements with cascades and triggers, 953 differed from PostgreSQL, and their generator was not kept. Those of a new one [are classified](bugs/action-checks-precede-triggers.md).
- One restore to a time during `add-pair` reported that the new pair differs.
- After an upgrade, a polymorphic partition key over a domain keeps its old meaning, so its dump may not load.
- By reading, sequence values of 0.3.0 have no bounds after an abandonment.

## What has been checked, and what has not

These ran on plain builds of f0da711a:

- `scripts/demo`, and `check_promises.py` on one pair for 90 s, passed. No history was recorded at the peak.
- `bench/peak --fault kill pause` lost and refused nothing in 40 s, with stalls of 34 and 88 ms. [64 pairs on separate machines](where-the-time-goes.md) ran only at 9d83aa21.
- Of 3,000 new simulator seeds in 15 scenarios, one failed, as the table above says.

These checks are incomplete:

- ASan with UBSan ran ctest and the first part of pytest at 4cfd9642, and the rest at de370792, except `tests/independent`, `tests/install` and most of `test_repeated_takeovers.py`. UBSan found [two](bugs/two-classes-with-one-name.md) [bugs](bugs/offset-of-null-batch.md).
  Six other tests failed at a load average of about 80 without a report, and passed when repeated. `test_transaction_stays_open_through_consecutive_takeovers` and `test_writes_continue_beside_endless_calls_to_the_write_thread` failed and were not repeated.
  In `test_waiters_beyond_the_address_space_limit_fail`, ASan itself runs out of address space. TSan has not run since 38efb546, nor have most mutations.
- Independent testers (models) tried the fixes in groups, and about 50 of their finds were regressions of those fixes. The last tester still found two.
  These have had no tester: f2e07d43, 38bd43df, 4c0a3681, 5493ae68, 6f86dd32, 16c8ad78 and its correction, f0da711a, de370792 and 7b11449b. The tests of dffa3142, f8066498, 4c4374b5 and several of 736f3ae8 were not run without their fixes.
- The latest recorded histories on several pairs, with about 790 faults, are of 9ffa87a3. No tester has tried disk clones or snapshots since 24f5cdbd and 6eb421e8.
- These open bugs have had no attempt in code: an only member's damaged page, the space for a rollback's undo, a quorum without dedicated arbiters, another `tzdata`, stale reads of an abandoned pair, a slot after a stop of every node,
  40001 beside the build of an index on a function, and most of those in `test_known_differences.py`, `test_key_evaluation.py` and `test_statement_context.py`.
- At a load average of 130 to 155, nine fault tests exceeded the 3 s or 5 s bound, eight of them within the same 20 s. Whether anything but the overload contributed was not examined.
- Of the limits that the manual states in place of a promise, only those added since 38efb546 [have been reviewed](loosened-checks.md).
