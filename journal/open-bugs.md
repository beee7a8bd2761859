# Open bugs without a test, and what has not been checked

The README's [known issues](../README.md#known-issues) describe each open bug. `git grep xfail tests` finds their tests.

## Bugs without a test

| bug | evidence | why there is no test |
|---|---|---|
| [Registered clones stop both originals after an eviction](bugs/eviction-adopts-clone-addresses.md) | One failed test on an overloaded machine | It needs an eviction as the links return. |
| A branch stays in doubt behind a cut link, in a database of two pairs | An independent tester (a model), on real processes | The networked test cluster has one pair. |
| Restores to different times without a commit across pairs between them | Reading | One attempt did not reproduce it. |
| Results after a lost advisory lock; `setval` in a keyless UPDATE's trigger; the delay behind an old branch; a failed block's key that stays locked; orphaned entries in an exclusion constraint or `ON CONFLICT` | Reading | Not attempted |
| Arbiters that have just become primaries; snapshots of a three-voter pair with one member; slots on a node that joins with a low disk; positions that an earlier release printed | Reading | Not attempted |
| A subscription's repeated crash and its refused DDL; publications under overload; repeated transaction ids; rows whose text exceeds 257 MiB; deadlocks without the first three pairs | Earlier runs, or reading | Not attempted |
| Quadratic loops, and slow built-in functions on the write thread | `ALTER TABLE` took 0.4 to 2.7 s on 1,000 partitions and 1.4 to 8.5 s on 2,000. Of about 400 functions, the longest stall left is 0.5 s. | It would be a speed target. |

## Seen once by an independent tester (a model), and not followed

- A serializable transaction saw a replaced function's old body on a pair that was still prepared, after the commit was visible elsewhere.
- `set_config` in another pair's trigger was dropped. `WHERE id IN (SELECT ... SKIP LOCKED)` waited for the skipped row on several pairs.
- A partition's `ctid` differs from that of the same row through its parent. `--target-name` fails on a drained pair's archive.
- `'(P1D)'::interval` and `'2020/01/02/10:00'::timestamp` are accepted, which PostgreSQL refuses.
- A nearly idle gateway refused connections between SIGTERM and its successor's start.
- `database create` accepts a pair with a replication slot, a prepared transaction or no `public` schema.

## Not checked since 38efb546

- No build with sanitizers. Of the mutations, only the 39 without a recorded check were run; all are detected now.
- `bench/peak --fault kill pause` ran once, for 40 s at 99d74400. It lost and refused nothing, with stalls of 83 and 282 ms; its p99 of 108 ms includes both rejoins, and was not compared with an earlier version.
  [64 pairs on separate machines](where-the-time-goes.md) ran only at 9d83aa21.
- Independent testers (models) tried the fixes in groups, and about 35 of their finds were regressions of those fixes. These have had no tester: the choice of a site's node and a replica's promotion without a quorum,
  the archive of a deleted pair, the repair of a differing pair, a donor's repeated offer of sequence values, the recheck of orphaned index entries, replayed `nextval` calls, and the refused `PREPARE TRANSACTION`.
- At a load average of 130 to 155, nine fault tests exceeded the 3 s or 5 s bound, eight of them within the same 20 s. Whether anything but the overload contributed was not examined.
- The simulator confirms any recovery that reports "no other voter ran", so a needless wait of that kind passes. [The other relaxed checks](loosened-checks.md) have been reviewed, except that the expected failure of
  `SKIP LOCKED` across pairs was replaced by tests with a second table.
- Most of the limits that the manual states in place of a promise have not been reviewed.
