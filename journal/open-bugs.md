# Open bugs, what was tried, and what has not been checked

The README's [known issues](../README.md#known-issues) describe each open bug. `git grep xfail tests` finds their tests.

## Lost data and wrong answers

| bug | what was tried |
|---|---|
| Both members return to snapshots unnoticed; an exact clone of a silent member | [Generations on third disks](old-disks.md) narrowed it. The remaining disks equal those of an ordinary power failure, so no rule can tell them apart. |
| Snapshots of nodes that were stopped in turn | [Counting every node as rebooted](bugs/stopped-member-snapshots.md) stopped an ordinary move to other machines. |
| A running abandoned pair acknowledges commits to a gateway without etcd | [Fences](bugs/abandoned-pair-commits.md) closed the other cases. This one needs a lease, which would stop every pair with the first. |
| A commit with DDL during an abandonment | [A second check](bugs/voted-commit-outlasts-abandonment.md) refuses commits after it. Those during it had no attempt. |
| A slot whose WAL only failed disks had | [Nodes fetch it](bugs/slot-wal-is-never-fetched.md) once they have space. Until then it does not fit. |
| An array of a domain is no type | [Passing it to `anyelement`](bugs/domain-lost-in-routines.md) made views and generated columns disagree with queries. A column's checks need a new stored field. `UNION` had no attempt. |
| Casts from a domain in grouping sets, of which the 42803 is a regression since 0.3.0 | [Two small changes](bugs/stored-domain-cast-changes-grouping.md) would give wrong rows, by reading. None was built. |
| Zone abbreviations in unique indexes | [The attempt](bugs/unique-index-ignores-zone-of-session.md) admitted identical rows, and is undone. |
| `tsquery` equality, `tsvector` partitions and stems | [The attempts](bugs/search-types-sort-by-bytes.md) broke stored values. |
| Invalid escapes in `json` | [Strict operators](bugs/json-operators-skip-invalid-escapes.md) made released rows unwritable. A variant that is lenient in indexes was not built. |
| The collation of a constant `CASE`; casts in released views | [Searched `CASE`](bugs/created-table-ignores-folded-case.md) and [new views](bugs/stored-query-loses-domain-cast.md) are fixed. The rest had no attempt. |
| Which violation a statement reports | [Classified](bugs/action-checks-precede-triggers.md), and not changed. No stored row was invalid in 12,000 transactions. The same holds for [another pair's late check](bugs/trigger-precedes-actions-of-other-pairs.md). |
| A leading U+FEFF in CSV; `pg_xact_status` with a wrong clock | [The bytes](bugs/copy-drops-leading-byte-order-mark.md) and [the inputs](bugs/transaction-ids-repeat-with-wrong-clock.md) equal those of the valid case. |
| Timing reveals rows that a view hides | No attempt |
| Surplus locks of `SKIP LOCKED` across pairs | [Three attempts](bugs/skip-locked-locks-each-pair.md) each gave another wrong answer. |
| Settings in the triggers of a write without a shard key | [Running the pairs in turn](bugs/parallel-triggers-lose-setting-changes.md) fixed the plain case, after three rounds of regressions. [A hidden name](bugs/routine-hides-setting-name.md) falls back to the old behaviour. So do an unrelated CHECK and an operator, which had no attempt. |
| A routine in a fragment reads an outdated setting | [`current_setting` is fixed](bugs/fragments-read-settings-indirectly.md). Implicit reads had no attempt. |
| `last_value` after an isolated pair's promotion | [Waiting for another pair](bugs/lost-commits-repeat-sequence-values.md) blocked `nextval` while that was down. |
| Pairs that 0.3.0 promoted or restored differ | [Comparing them](bugs/released-pair-is-never-compared.md) refused statements in a correct database, and skipped sequence values. |

## Outages and needless errors

| bug | what was tried |
|---|---|
| A recovery waits for a confirmation | [Waiting less](bugs/removed-witness-needs-confirmation.md) lost a commit. |
| A concurrent index build beside faster writers, and across pairs | [A throttle](bugs/index-build-beside-fast-writers.md) and [stages](bugs/concurrent-index-ddl-fails-writers.md) fixed most cases. |
| Large settings end a connection | [Counting them everywhere](bugs/implicit-transaction-outgrows-portable-state.md) refused valid statements. |
| 53100 on an exhausted disk | [Admitting every PREPARE](bugs/prepared-locks-fill-exhausted-disk.md) ended both members. |
| [A gateway's TLS connections](bugs/gateway-death-ends-sessions.md), [an only member's damaged page](bugs/damaged-page-on-only-member.md), [the space for undo](bugs/purge-waits-before-a-drop.md), [another `tzdata`](bugs/index-rebuild-drops-range-locks.md), [a repeated kill](bugs/subscription-repeats-crash.md), [a leftover slot](bugs/refused-subscription-ddl-changes-slot.md) | Their files have designs, and why none was built. |
| [Two lost pairs](bugs/lost-pair-cannot-be-abandoned.md), [requests to an abandoned pair](bugs/requests-wait-for-an-abandoned-pair.md), [`COPY` beside a drain](bugs/copy-fails-after-drain-of-its-pair.md), [a deferred trigger's turn](bugs/deferred-trigger-follows-deferred-check.md), and the README's other outages and needless errors | No attempt in code |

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
| `SKIP LOCKED` under an outer limit with a self-join | Reading | Not attempted |
| A transaction that waits on another pair for a branch in doubt [blocks an abandonment](bugs/branch-in-doubt-blocks-abandonment.md) | Reading | Not attempted |
| A commit that waits between the last check of its participants and its record ends after an abandonment | Reading | Not attempted |
| `confirm-recovery` speaks of other pairs, and asks for `promote`, in a database with one active pair | An independent tester (a model) | Not attempted. `promote` works. |
| [A needless 08007](bugs/drain-fails-a-request-with-an-earlier-commit.md) for a reply that the gateway reads after a drain | Reading | Not attempted: the directory would need a new field. |
| A query in a transaction block gets 0A000 while its view's key changes | 75 replacements a second | It is a race. |
| `OPERATOR(missing.=) ANY` [uses the built-in operator](bugs/qualified-any-uses-builtin-operator.md); DDL in a trigger succeeds in some cases where PostgreSQL gives 55006; `'PST DST 2020-07-02'` is accepted; `'a' OPERATOR(public.=) 'A'` ignores `citext` | Independent testers (models) | Not attempted |
| The scan for [setting names](bugs/routine-hides-setting-name.md) misses a wrongly `IMMUTABLE` routine, one behind a cast, an operator or a domain, and `set_config` in a policy, a default or a domain's constraint | Reading | Not attempted |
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
- With several nodes' WAL damaged at different positions, a data copy seemed to discard a slot's last intact copy. A standby with a much smaller disk than its primary reached 0 free bytes through prepared locks, and survived.
- Under wide bulk writes, a slot of 256 MB came within 16 MB of its loss. An autocommit `count(*)` got 40P01 after a pair's removal. One abandonment took 16.6 s beside a takeover of the first pair. After an upgrade, an unchanged view with `lag` on a domain gave 42P16.

## What has been checked, and what has not

- At 7369a57d, an independent tester's (a model's) checker found no violation in five recorded histories with 620,000 statements, 52,000 commits and 220 faults, one of them on three pairs, with a slot, an archive and DDL beside the load.
  It covers 24 of 125 promises whole and 59 in part, and is not in this repository. It leaves out TLS, subscriptions, sites, forced promotion, upgrades and most limits, which other testers tried without a record.
- At 6507c513, `bench/peak --fault kill pause` lost and refused nothing in 90 s, with stalls of 43 and 234 ms for the faults, and one of 240 ms without a fault.
  `check_promises.py remote` recorded 50,550 commits on that pair through both takeovers, and all its checks passed. Its table `tickets` had to be renamed for that.
- At dbb795d7, 1,500 new simulator seeds in 15 scenarios passed. About one in 3,000 of `overlapping` reports [an open bug](bugs/removed-witness-needs-confirmation.md).
- [64 pairs on separate machines](where-the-time-goes.md) ran only at 9d83aa21. No tester has tried S3, or the replacement of nodes from a pool, since 9ffa87a3. Most mutations have not run since 38efb546.
- [Both sanitizers](fuzzing-and-sanitizers.md#the-whole-suite-under-load) found no defect in their latest runs, but neither ran whole on the latest commit, and tests fail under both.
- Independent testers (models) tried the fixes in groups, and about 70 of their finds were regressions of those fixes. The latest testers still found some, so more are likely.
  de370792 has had no tester, and no fix from 7a3f3492 on has had one for over 15 minutes. beb262d9, 8ec30234, aee48911 and 58177695 were only read. The tests of dffa3142, f8066498, 4c4374b5, 58177695 and several of 736f3ae8 were not run without their fixes.
- At a load average of 130 to 155, nine fault tests exceeded the 3 s or 5 s bound, eight of them within the same 20 s. Whether anything but the overload contributed was not examined.
- Of the limits that the manual states in place of a promise, only those added between 38efb546 and 9ffa87a3 [have been reviewed](loosened-checks.md).
