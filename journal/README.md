# Journal

Each entry records one design decision: the problem, the options, their numbers and what failed. Its figures describe the code
of that time; [performance.md](../docs/performance.md) has the current ones. Start with the first entry of each group.

## Mirroring and commit

- [What to mirror, and how](mirroring.md)
- [Commit protocol](commit-protocol.md)
- [Transactions across pairs](distributed-databases.md)
- [Moving shards](moving-shards.md)
- [The keys of a distributed connection](login-keys.md)
- [Where a reply waits for the standby](reply-release.md)
- [Mirroring read replies, or regenerating them](reply-regeneration.md)
- [Continuing a query](open-queries.md)
- [Serializable reads through views](hidden-rows.md)
- [SKIP LOCKED in a sale opening](skip-locked.md)
- [Write lists](write-lists.md)
- [Triggers and large statements in write lists](list-parts.md)
- [Contended rows](contended-rows.md)
- [Routines, triggers and notifications through a takeover](routines.md)
- [Temporary tables are ordinary tables in a session's schema](temporary-tables.md)
- [Reports under SERIALIZABLE](serializable-reports.md)
- [The session protocol and the gateway](session-protocol.md)
- [What a client learns about a lost session](lost-sessions.md)
- [Restarting a statement, and its three interfaces to the store](statement-attempt.md)
- [Mirroring usage counts](warm-cache.md)
- [Transaction ids](transaction-ids.md)
- [Prepared transactions](prepared-transactions.md)

## Failover and recovery

- [Fencing](fencing.md)
- [Roles without clocks or etcd](voters.md)
- [Detecting a lost member in 60 ms](heartbeats.md)
- [Relays instead of handovers toward clients](relays.md)
- [Slow members](slow-members.md)
- [One pair on separate machines](separate-machines.md)
- [Switchover](switchover.md)
- [The stall of a takeover at peak](takeover-stall.md)
- [Rejoining at the peak, and the size of the stream](rejoin-and-stream-size.md)
- [Long steps, crashing requests and the memory budget](long-steps.md)
- [Large values beside other sessions](large-values.md)
- [Telling a stalled disk from a busy one](disk-stalls.md)
- [A reserve of disk space](disk-reserve.md)
- [Finding and repairing damaged data](damaged-data.md)
- [Both members restart from old disks](old-disks.md)
- [Witnesses of commits](commit-witnesses.md)
- [Model check of the recovery rules](recovery-model.md)
- [Forced promotion](forced-promotion.md)
- [A directory that the nodes can rebuild](fleet-directory-ids.md)
- [Starting 64 pairs on three cores](fleet-start.md)
- [Rotating secrets without a restart](reload.md)
- [Backup](backup.md)
- [The archive](archive.md)
- [Logical replication out](logical-replication.md)
- [Logical replication in](subscriptions.md)
- [A replica at another site](remote-site.md)

## Storage, transactions and scheduling

- [Storage layout](storage-layout.md)
- [Reading pages that the buffer pool lacks](uncached-reads.md)
- [Row versions, rollback and locks](versions-and-locks.md)
- [Long lock queues](lock-queues.md)
- [Which keys a serializable list query locks, and in which order](key-lists-and-lock-order.md)
- [Undo that old snapshots retain](retained-undo.md)
- [Session workers around one write thread](session-workers.md)
- [What the write thread paid for talking to other threads](write-thread-hand-offs.md)
- [Connections to workers, and who polls](worker-connections.md)
- [The CPU time of a short statement](statement-cost.md)
- [Leaf latches, or optimistic reads](leaf-latches.md)
- [A statement as the unit of execution and restart](commands.md)
- [How a statement waits](suspending-statements.md)
- [Task classes, time-bounded slices and reserve stacks](task-classes.md)
- [The event loop and the disk hand-off](event-loop.md)

## SQL

- [The parser's tree](parser-tree.md)
- [Binder and planner](planner-design.md)
- [Definitions are stored as resolved trees](resolved-trees.md)
- [Executor design](executor-design.md)
- [Statistics without ANALYZE](planner-statistics.md)
- [Sorted index writes, and the remaining cliffs](sorted-index-writes.md)
- [Spilling, and cursors that have spilled](spilling.md)
- [Parallel scans and batches](parallel-scans.md)
- [Column batches](column-batches.md)
- [Cliffs that new workloads showed](fresh-workloads.md)
- [Statement and plan caches](plan-cache.md)
- [Value representation](value-representation.md)
- [The catalog is entries of an ordinary tree](catalog-as-rows.md)
- [Numbered catalog fields](catalog-format.md)
- [Ambiguous definitions of earlier releases](released-definitions.md)
- [A statement or cursor that meets its own writes](own-writes-in-a-statement.md)
- [Indexes on functions that change](index-versions.md)
- [Building an index beside writers](concurrent-index.md)
- [Dumps](dumps.md)
- [Enum values](enum-values.md)
- [Exclusion constraints and GIN on B+trees](range-indexes.md)
- [Partitions and domains](partitions-and-domains.md)
- [The search path and cached plans](search-path.md)
- [Migration tools](migration-tools.md)
- [Regular expressions](regular-expressions.md)
- [Dates and zone abbreviations in input](time-input.md)
- [COPY input that does not fit its table](copy-input.md)

## Operations

- [The fleet directory](fleet-directory.md)
- [An overloaded or restarting gateway](gateway-overload.md)
- [Sessions that outlive the gateway's process](gateway-supervisor.md)
- [TLS, and who may connect to what](tls.md)
- [Roles and privileges](roles.md)
- [Views of sessions and locks](activity-views.md)
- [Statement statistics and the audit log](statement-statistics.md)
- [The package and the operations guide](packaging.md)

## Speed

- [Baseline](baseline.md)
- [What the bug fixes cost together](cost-of-corrections.md)
- [The roofline of a booking statement](roofline.md)
- [The fixed cost of a request](request-costs.md)
- [Cost per scanned and per returned row](row-costs.md)
- [The SQL cost of short statements](scan-and-output-costs.md)
- [The CPU time of ordinary statements](statement-costs.md)
- [The engine with 40,000 sessions and 20,000 transactions](cold-sessions-and-locks.md)
- [Tree descents and page writes](descents-and-page-writes.md)
- [Tree descents, the allocator and link-time optimization](tree-and-build-costs.md)
- [Bulk operations](bulk-operations.md)
- [Latency between the driver and the engine](busy-polling.md)
- [Page faults of a growing heap](heap-reserve.md)
- [The profile-guided build](profile-guided-build.md)
- [A load generator of our own](load-generator.md)
- [Measuring 64 pairs on separate machines](fleet-measurement.md)
- [Where the time goes on 64 pairs](where-the-time-goes.md)

## Testing

- [Simulation](simulation.md)
- [Driver traffic and coverage marks in the simulator](simulated-drivers.md)
- [Testing network faults on real processes](network-faults.md)
- [An independent check of the promises](independent-check.md)
- [A review of the checks that were changed after failing runs](loosened-checks.md)
- [Open bugs, what was tried, and what has not been checked](open-bugs.md)
- [Checking isolation against outside tests](isolation-checks.md)
- [PostgreSQL as the oracle, and the plans that it showed to be slow](sql-oracle.md)
- [Finding wrong answers with PostgreSQL's regression suite](regression-suite.md)
- [Generated schedules of concurrent writes](generated-schedules.md)
- [Assumptions about etcd, the PostgreSQL protocol, fsync and OpenSSL](external-assumptions.md)
- [Fuzzing and sanitizers](fuzzing-and-sanitizers.md)

## Bugs

One entry for each cause: who found it, how it showed, the fix, its cost and its test.

- [An abandoned coordinator's late decision was acknowledged, or split a transaction](bugs/abandoned-coordinator-decisions.md)
- [An abandoned pair acknowledged commits](bugs/abandoned-pair-commits.md)
- [`holdfast_abandon_pair` lifted another pair's fence, and lowered `last_value`](bugs/abandoned-pair-hides-losses.md)
- [`holdfast_abandon_pair` rolled back a COMMIT that had succeeded](bugs/abandonment-rolls-back-acknowledged-commit.md)
- [A session in another zone computed the entries of an index on an abbreviation again](bugs/abbreviation-index-in-another-zone.md)
- [After a rename and a forced promotion, the replaced primary renewed its lease from an absent record](bugs/absent-record-renews-lease.md)
- [The checks of an action's rows preceded the triggers of the statement's last row](bugs/action-checks-precede-triggers.md)
- [A foreign key action ran some expressions as the caller](bugs/action-expressions-run-as-caller.md)
- [`add-pair` ended a database's restorability, and accepted a pair with a replica](bugs/added-pair-lacks-archive.md)
- [A role with the name of the initial administrator was listed twice](bugs/administrator-listed-twice.md)
- [`status` advised emptying the second copy of the data](bugs/advice-to-empty-the-second-copy.md)
- [A condition below an aggregate made a statement skip pairs](bugs/aggregate-condition-selects-pair.md)
- [A rolled-back ALTER SEQUENCE left the sequence behind values that it had issued](bugs/alter-sequence-rollback.md)
- [ALTER TABLE ran each action to its end, in written order](bugs/alter-table-action-order.md)
- [ALTER COLUMN TYPE dropped the implicit casts of columns in a CHECK or an index](bugs/altered-type-drops-operand-casts.md)
- [After ALTER COLUMN TYPE, IN, BETWEEN and CASE compared in other types than in PostgreSQL](bugs/altered-type-keeps-shorthands.md)
- [`ANY` and `ALL` ignored the schema of `OPERATOR()`](bugs/any-ignores-operator-schema.md)
- [The loss of all primaries took a pair's quorum](bugs/arbiters-are-primaries.md)
- [A pair on old disks reported no lag and no error while it archived nothing](bugs/archive-ahead-of-old-disks-reports-no-error.md)
- [`archive enable` on a replica reported a missing primary](bugs/archive-enable-on-replica.md)
- [`holdfast_archive_lag_seconds` started at 0 after a restart](bugs/archive-lag-restarts-at-zero.md)
- [A restore gave the data of a drill copy, or of a deposed site](bugs/archive-mixes-two-sites.md)
- [Appending to an array in a routine's loop took quadratic time](bugs/array-append-is-quadratic.md)
- [An array from an int2vector started at 1 once it was stored or combined](bugs/array-lower-bound.md)
- [Triggers had the wrong list of assigned columns](bugs/assigned-columns-of-triggers.md)
- [An attached partition did not draw from its parent's identity, and a copy of a partition did](bugs/attached-partition-identity.md)
- [Audit classes missed memberships and the queries of DDL](bugs/audit-classes-miss-statements.md)
- [A routine's SET ROLE and the replication commands left no audit event](bugs/audit-log-omits-routine-and-replication-commands.md)
- [Audited statements committed without an event when the log's disk was full](bugs/audit-log-write-failure-ignored.md)
- [An expiring certificate authority had no warning](bugs/authority-expires-without-warning.md)
- [Open: a backlog on a member's link delays commits and large requests beyond 3 s](bugs/backlog-on-a-members-link.md)
- [`backup` failed on a silent spare instead of trying the next node](bugs/backup-fails-on-silent-node.md)
- [A slow backup filled the disk of its source](bugs/backup-fills-its-source.md)
- [A backup from a deposed primary lacked acknowledged commits](bugs/backup-from-deposed-primary.md)
- [`backup --database` lacked a pair that was added while it ran](bugs/backup-omits-added-pair.md)
- [A parameter in BETWEEN failed with 42P08 if the bounds had different types](bugs/between-parameter-type.md)
- [A binary subscription stopped at a `citext[]` value](bugs/binary-array-with-foreign-oid.md)
- [asyncpg could not read a composite value with a domain field](bugs/binary-record-names-base-type.md)
- [A keyed query missed its row beside a shard move](bugs/bind-keeps-outdated-shard-map.md)
- [A branch stayed in doubt behind a cut link to its coordinator](bugs/branch-cannot-reach-its-coordinator.md)
- [Branches committed by themselves although one had writes or took locks](bugs/branch-commits-alone.md)
- [A commit in progress delayed all statements for 2.5 s after a takeover](bugs/branch-gate-delays-takeover.md)
- [`holdfast_abandon_pair` waited for a branch that only it could end](bugs/branch-in-doubt-blocks-abandonment.md)
- [A commit across pairs failed with a session and a transaction advisory lock on one key](bugs/branch-refuses-two-advisory-locks.md)
- [A bulk write kept the healthy spare from being admitted, and commits were refused](bugs/bulk-writers-outrun-followers.md)
- [One long step on a worker caused a takeover on each node in turn, and all three aborted](bugs/busy-worker-taken-for-silence.md)
- [A committed CALL that ended without its tag was reported as rolled back](bugs/call-without-tag-reported-as-rolled-back.md)
- [Many slow calls in one row aborted the primary](bugs/calls-in-one-row-never-yield.md)
- [A cancel between two requests was dropped, and the work committed](bugs/cancel-between-requests-dropped.md)
- [Cancelling a task during a disk call blocked the event loop until the call returned](bugs/cancelled-disk-call-blocks-loop.md)
- [A DELETE without a shard key fired a cascaded statement trigger on each pair](bugs/cascade-fires-statement-trigger-on-each-pair.md)
- [A cascade searched an index that a large transaction had dropped](bugs/cascade-scans-dropped-index.md)
- [Consecutive array subscripts were applied one after the other](bugs/chained-array-subscripts.md)
- [ROLLBACK AND CHAIN kept the READ ONLY of a savepoint](bugs/chained-rollback-read-only.md)
- [A late standby overwrote the last copy of a commit that its checkpoint covered](bugs/checkpoint-hides-unpublished-commit.md)
- [A checkpoint filled the disk between two measurements](bugs/checkpoint-outruns-space-measurement.md)
- [A checkpoint filled the disks of all three nodes, which then could not restart](bugs/checkpoint-space.md)
- [No node could read a checkpoint with a slot and a prepared transaction](bugs/checkpoint-with-slot-and-prepared-transaction.md)
- [Deferrable unique keys and some references were not checked in turn with `AFTER` triggers](bugs/checks-out-of-turn-with-triggers.md)
- [DROP NOT NULL on a parent dropped a child's own NOT NULL](bugs/child-loses-own-not-null.md)
- [asyncpg could not read or bind a `citext` value](bugs/citext-has-reserved-oid.md)
- [`information_schema` gave `citext` as a column's `data_type`](bugs/citext-is-not-user-defined.md)
- [An unread `SKIP LOCKED` query over a `FULL JOIN` crashed the primary](bugs/claim-of-full-join-crashes-primary.md)
- [One second of a wrong clock made restores omit later commits, and expired the archive](bugs/clock-step-moves-commit-times.md)
- [A clone of a disk replaced a member that still served](bugs/clone-replaces-member.md)
- [A connection kept its session on a pair after the cursor there was closed](bugs/closed-cursor-keeps-its-branch.md)
- [A takeover during the commit of a closing session left a slot on the publisher](bugs/closing-session-leaves-remote-slot.md)
- [A takeover left the publisher's slot if the session was closing](bugs/closing-session-leaves-slot.md)
- [A COMMIT before Terminate was dropped](bugs/commit-before-terminate-dropped.md)
- [COMMIT in a routine exceeded the node's memory, and took quadratic time in a loop](bugs/commit-in-routine-copies-state.md)
- [COMMIT in a serializable CALL ended every node of a pair](bugs/commit-in-serializable-call.md)
- [COMMIT returned while other pairs still held its locks](bugs/commit-returns-before-branches.md)
- [After a takeover, an acknowledged commit still held its locks](bugs/committed-locks-after-takeover.md)
- [After an abandonment, one pair rolled back a commit that another had kept](bugs/compaction-erases-evidence-of-abandoned-commit.md)
- [The input of a multirange or a record exceeded the node's memory](bugs/composite-input-exceeds-memory.md)
- [Concatenating text and an integer was refused in an index or a generated column](bugs/concatenation-not-immutable.md)
- [Concurrent index builds, concurrent drops and VALIDATE CONSTRAINT blocked writers](bugs/concurrent-ddl-blocks-writers.md)
- [DROP INDEX CONCURRENTLY of two indexes dropped the first under a scan](bugs/concurrent-drop-of-two-indexes.md)
- [A concurrent index build or drop failed writers across pairs with 40P01](bugs/concurrent-index-ddl-fails-writers.md)
- [A confirmation applied to nodes that started after it](bugs/confirmation-covers-later-nodes.md)
- [A confirmation of old disks left half of a transaction across pairs](bugs/confirmed-old-disks-split-transactions.md)
- [ON CONFLICT did not find a partial index with a time literal](bugs/conflict-target-misses-partial-index.md)
- [ON CONFLICT missed a partial index with a NULL operand after a type change](bugs/conflict-target-with-null-operand.md)
- [A condition on a parameter did not guard a cast in the ON clause of an outer join](bugs/constant-guard-in-outer-join.md)
- [A released literal changed its meaning if it was cast through text or concatenated](bugs/constant-text-read-by-new-rules.md)
- [A write tested a value that already had its column's domain](bugs/copied-domain-value-tested.md)
- [A large COPY checked its foreign keys after its AFTER triggers](bugs/copy-checks-after-triggers.md)
- [A restore dropped a U+FEFF at the start of a table's first value](bugs/copy-drops-leading-byte-order-mark.md)
- [COPY FROM fails after it has waited for the removal of its pair (open)](bugs/copy-fails-after-drain-of-its-pair.md)
- [COPY refused a view with an INSTEAD OF trigger](bugs/copy-into-view-refused.md)
- [A table that PostgreSQL rewrote before its initial copy arrived empty](bugs/copy-misses-rewritten-table.md)
- [Each piece of a large COPY acted as a statement](bugs/copy-pieces-as-statements.md)
- [`COPY FROM` refused a large row of another pair](bugs/copy-refuses-large-forwarded-row.md)
- [A data copy reported a page that had been repaired](bugs/copy-reports-repaired-page.md)
- [`CREATE TABLE AS` took the collation of a branch that is never evaluated](bugs/created-table-ignores-folded-case.md)
- [`CREATE TABLE AS` rejects the NULL of a missing array element](bugs/created-table-rejects-missing-element.md)
- [`current_query()` returned another connection's statement](bugs/current-query-of-another-connection.md)
- [`current_query()` returned a part of a long script](bugs/current-query-of-redirected-script.md)
- [A cursor bound its text again at each FETCH](bugs/cursor-bound-again.md)
- [A cursor could not follow its function to another pair](bugs/cursor-cannot-follow-its-function.md)
- [A locking cursor locked all remaining rows at once if it could not keep a buffer across a pause](bugs/cursor-cannot-keep-buffers.md)
- [DECLARE accepted a data-modifying WITH clause, and pg_cursors was absent](bugs/cursor-declaration-and-listing.md)
- [A cursor of all pairs filtered by the settings of its `DECLARE`](bugs/cursor-filters-by-settings-of-declare.md)
- [A cursor that looked up a locking WITH query returned a row that its transaction had changed](bugs/cursor-hashed-locking-with-query.md)
- [A cursor missed rows after the setting of its shard key changed](bugs/cursor-key-follows-old-setting.md)
- [A cursor locked all rows at its first fetch if a join, a UNION or a LIMIT kept it from pausing](bugs/cursor-locked-rows-below-joins.md)
- [A cursor locked all rows at its first fetch below a window, or beside a WITH query that is read twice](bugs/cursor-locked-rows-below-windows.md)
- [A cursor over a sort or a join locked rows that it had not returned](bugs/cursor-locked-unfetched-rows.md)
- [A paused cursor computed a hash table or a subquery again with the settings of a later fetch](bugs/cursor-recomputes-with-later-settings.md)
- [A pair that was cut off acknowledged commits after a forced promotion](bugs/cut-off-pair-after-promotion.md)
- [A cycle of views could not be dropped, and blocked DDL on other tables](bugs/cycle-of-views.md)
- [Commands and the lag called a damaged archive restorable](bugs/damaged-archive-called-restorable.md)
- [One damaged object failed the restore of every pair at its URL](bugs/damaged-object-fails-other-pairs.md)
- [One damaged page on the only member stopped all commits, although the page was still cached](bugs/damaged-page-on-only-member.md)
- [One pair's damaged restore point failed `--target-name` for all](bugs/damaged-restore-point-of-another-pair.md)
- [Both members gave up their roles for WAL that only a slot needed](bugs/damaged-slot-wal-stops-pair.md)
- [A node that needed a data copy exited at every restart if its disk was over half full](bugs/data-copy-space.md)
- [`backup --database` and `cluster start --database` failed on a changed database](bugs/database-commands-depend-on-state.md)
- [A trigger could remove a table while the check of an action's row was pending](bugs/ddl-beside-pending-action-check.md)
- [DDL with a weak lock took ACCESS EXCLUSIVE on related tables](bugs/ddl-locks-related-tables.md)
- [DDL on many partitions took quadratic time under its locks](bugs/ddl-on-many-partitions.md)
- [DDL listed a hierarchy, or resolved an expression, before it had the locks](bugs/ddl-resolved-before-locks.md)
- [DDL in a routine replaced the trees of a running statement, and pending events kept old row formats](bugs/ddl-under-running-statements.md)
- [A deadlock across pairs lasted while its pairs shared none of the first three](bugs/deadlock-without-first-pairs.md)
- [After a change of the option `user`, default privileges failed, applied to nobody, or reached the wrong role](bugs/default-privileges-after-rename.md)
- [Deferred checks before a takeover counted as waiting for a standby](bugs/deferred-checks-shorten-commit-wait.md)
- [Open: a deferred trigger follows the deferred check of its row, whatever its name](bugs/deferred-trigger-follows-deferred-check.md)
- [A deferred trigger ran as the role at COMMIT](bugs/deferred-trigger-role.md)
- [Deferred triggers ran inside the commit step, after its validation](bugs/deferred-triggers-after-validation.md)
- [A SECURITY DEFINER routine used its caller's SUPERUSER attribute](bugs/definer-uses-callers-attributes.md)
- [A default or a view could name a sequence that was being dropped or renamed](bugs/definition-names-dropped-relation.md)
- [`pair delete` without `--force` ended open transactions while the primary was paused](bugs/delete-assumes-no-sessions.md)
- [Open: a deleted pair cannot be promoted while another pair has its name](bugs/deleted-pair-beside-successor.md)
- [`pair delete` without `--force` ended a distributed database for good](bugs/deleted-pair-ends-database.md)
- [After a restore of an earlier release's snapshot, a deleted pair that started first kept its name for good](bugs/deleted-pair-starts-first.md)
- [A detached replica kept applying the source's commits](bugs/detached-replica-keeps-stream.md)
- [Any role change excused a difference between the simulator's digests](bugs/digest-difference-excused-by-epoch.md)
- [A number above 2^64 in the fleet directory was converted with undefined behaviour](bugs/directory-number-out-of-range.md)
- [Rollbacks to a savepoint kept undo that `total_memory_limit` did not count](bugs/discarded-undo-not-charged.md)
- [Comparing a date after the year 294276 with a timestamp failed](bugs/distant-date-comparison-refused.md)
- [In a distributed database, audit events lacked the client](bugs/distributed-audit-events-lack-client.md)
- [CREATE INDEX CONCURRENTLY blocked the first pair's writers while another pair built or waited](bugs/distributed-index-build-blocks-writers.md)
- [A serializable ON CONFLICT DO NOTHING deadlocked with a one-row statement](bugs/do-nothing-locks-row-and-entry.md)
- [Functions that returned another value than PostgreSQL, as the manual said](bugs/documented-differences-in-values.md)
- [The documented move to a distributed database changed rows](bugs/documented-move-fires-triggers.md)
- [A subscription batched rows whose check calls a function through a cast to a domain](bugs/domain-cast-in-check-is-batched.md)
- [Polymorphic parameters and the fields of a record variable lost their domain](bugs/domain-lost-in-routines.md)
- [Routines ignored a domain's scale, and COPY its default](bugs/domain-modifier-and-default-ignored.md)
- [A view ignored its column's domain default, and an upsert tested a kept value](bugs/domain-of-views-and-upserts.md)
- [`IN`, `CASE` and `NULLIF` ignored or refused an operator on a domain](bugs/domain-operator-in-constructs.md)
- [Adding a domain column or constraint tested every domain of the table](bugs/domain-validation-checks-too-much.md)
- [ALTER DOMAIN validated its tables in an order that depended on their ids' bytes](bugs/domain-validation-order.md)
- [Domains and inherited NOT NULL were skipped, or checked on the wrong columns](bugs/domains-checked-on-stored-rows.md)
- [`drain-pair` advised deleting an unrelated pair that was down](bugs/drain-advises-deleting-unrelated-pair.md)
- [A drain fails a request with an earlier commit](bugs/drain-fails-a-request-with-an-earlier-commit.md)
- [No backup of a database could be restored after `drain-pair`](bugs/drained-database-cannot-be-restored.md)
- [A promoted pair served half of a transaction whose other pair had been drained](bugs/drained-pair-hides-split-transaction.md)
- [`--target-name` failed on the archive of a drained pair](bugs/drained-pair-lacks-restore-point.md)
- [A site command reported a draining site as the source, and then no site served](bugs/draining-site-called-the-source.md)
- [DROP SUBSCRIPTION failed just after a RENAME](bugs/drop-subscription-after-rename.md)
- [DROP SUBSCRIPTION committed without its deferred checks](bugs/drop-subscription-skips-deferred-checks.md)
- [Stored definitions read another field after a row type had lost one](bugs/dropped-field-shifts-stored-rows.md)
- [pg_dump failed on a distributed table of over 48 MiB](bugs/dump-exceeds-transfer-limit.md)
- [A dump turned a column `system_user` into a function, or did not load](bugs/dump-misreads-newer-keywords.md)
- [PostgreSQL's dump of jsonb_extract_path was refused](bugs/dumped-variadic-path.md)
- [A dumped view's column took the new name of a renamed enum type](bugs/dumped-view-column-follows-enum.md)
- [A dumped view could return a newer column under another name, or not be restored](bugs/dumped-view-sees-newer-columns.md)
- [The dump of a view over a join with an alias could not be restored after ADD COLUMN](bugs/dumped-view-with-join-alias.md)
- [ON CONFLICT DO NOTHING waited for a transaction that only locked the row](bugs/duplicate-waits-for-row-locker.md)
- [A cancel that overtook its request was lost in a takeover](bugs/early-cancel-lost-in-takeover.md)
- [A large INSERT accepted a key that its own function had deleted](bugs/early-check-misses-routine-write.md)
- [Conditions and arguments ran on rows that should not have reached them](bugs/early-evaluation.md)
- [An untyped empty array removed the element domain of `coalesce` and `CASE`](bugs/empty-array-loses-element-domain.md)
- [An etcd member without its data voted, and a pair served without acknowledged commits](bugs/empty-etcd-member-votes.md)
- [Open: after etcd has lost its data, a failure or restart of the spare stops the pair](bugs/empty-etcd-stops-pair.md)
- [An ended custom setting was empty on one pair and unknown on the others](bugs/ended-setting-differs-between-pairs.md)
- [Pairs with equal default settings could not join a database](bugs/equal-default-settings-cannot-join.md)
- [Expressions were merged or kept apart by their shape alone](bugs/equal-expressions.md)
- [An error's context showed a password](bugs/error-context-shows-password.md)
- [The planner's estimate of a tall tree aborted the primary](bugs/estimate-of-tall-tree-is-exponential.md)
- [A local cluster whose etcd was killed in its first start never started again](bugs/etcd-killed-in-first-start.md)
- [Adding an etcd member after a double failure stopped the promoted pair](bugs/etcd-member-after-forced-cluster.md)
- [After an eviction, registered clones stopped both originals](bugs/eviction-adopts-clone-addresses.md)
- [The arguments of EXECUTE were evaluated outside the transaction's isolation](bugs/execute-arguments-without-locks.md)
- [An exiting primary stored a commit in etcd that never existed](bugs/exiting-primary-witnesses-false-commit.md)
- [A power failure brought an expired base back without its log](bugs/expiry-is-not-synced.md)
- [`EXPLAIN` ran a keyless query on every pair](bugs/explain-runs-fragments.md)
- [A write through nested views aborted the primary](bugs/exponential-view-columns.md)
- [After a failed FETCH, the cursor continued behind rows that the client had discarded](bugs/failed-fetch-skips-rows.md)
- [An upgrade to an address in use ended every connection](bugs/failed-gateway-start-ends-connections.md)
- [An operand that always fails showed whether a view hides a matching row](bugs/failing-operand-reveals-hidden-row.md)
- [A write that waited across DROP INDEX CONCURRENTLY got 23505 from a plain index](bugs/false-duplicate-in-dropped-index.md)
- [A gateway's credentials could stop a pair with one false notice](bugs/false-witness-stops-pair.md)
- [FETCH failed after a REVOKE](bugs/fetch-checks-privileges.md)
- [A finished cancel hit the next statement of a distributed database](bugs/finished-cancel-hits-next-statement.md)
- [A finished `COPY` portal could be executed again](bugs/finished-copy-portal-runs-again.md)
- [After a restart or a forced promotion, the first pair chose ids that other pairs had](bugs/first-pair-reuses-object-ids.md)
- [A float's cast to text was refused in an index](bugs/float-text-in-index.md)
- [A foreign key action was no statement of its own](bugs/foreign-key-action-is-a-statement.md)
- [A foreign key action in a repair session spread an outdated copy](bugs/foreign-key-action-spreads-outdated-copy.md)
- [Deleting a referenced row left orphans if a referencing row moved during the scan](bugs/foreign-key-scan-missed-moved-rows.md)
- [`format_type` named a `bit` without a length as `bit(1)`](bugs/format-type-of-unbounded-bit.md)
- [`format` refused a width that is given as an argument](bugs/format-width-argument.md)
- [A late request of the former serving process took its session back](bugs/former-gateway-process-takes-session-back.md)
- [Notifications for another pair exceeded the node's memory](bugs/forwarded-operations-exceed-memory.md)
- [A forwarded row got a false 23505 from an index that had just been built](bugs/forwarded-row-misses-index-catch-up.md)
- [Other pairs executed forwarded rows again](bugs/forwarded-rows-executed-again.md)
- [A row that another pair stored had neither its role nor its COPY line](bugs/forwarded-rows-lose-their-origin.md)
- [Fragments ignore a `STABLE` routine that changes a setting, and an outer `LIMIT`](bugs/fragments-ignore-stable-setter-and-outer-limit.md)
- [A query of all pairs used the old value of a setting that its statement changed](bugs/fragments-read-old-setting.md)
- [A query of all pairs filtered by an old setting that it read through a routine, or in a cursor](bugs/fragments-read-settings-indirectly.md)
- [An exception in a built-in function aborted the node](bugs/function-exception-aborts-node.md)
- [Functions in a cursor resolved names with the search path of its DECLARE](bugs/functions-ignore-later-search-path.md)
- [A gateway with etcd acknowledged lost and partial commits of an abandoned pair](bugs/gateway-acknowledges-commits-of-an-abandoned-pair.md)
- [The idle timeout ended a session that was sending a pipeline or reading a reply](bugs/gateway-activity-counted-as-idle.md)
- [A gateway authority with a second OU could certify nodes and administrators](bugs/gateway-authority-with-two-units.md)
- [The gateway closed some connections too early, and others too late](bugs/gateway-closing-connections.md)
- [A gateway crash kept the locks of a session that it was closing](bugs/gateway-crash-keeps-locks-of-closed-session.md)
- [A crash returned the gateway to a retired cluster secret](bugs/gateway-crash-restores-retired-secret.md)
- [A gateway's death ends its open transactions (open)](bugs/gateway-death-ends-sessions.md)
- [A gateway at its open file limit could not reconnect to a node](bugs/gateway-descriptor-limit.md)
- [The gateway ended an idle transaction within the grace period of a takeover](bugs/gateway-idle-timer-ignores-takeover.md)
- [A process with the gateway's user could read a node's data through /proc](bugs/gateway-reads-node-data-through-proc.md)
- [The next gateway process lacked three things that its predecessor knew](bugs/gateway-successor-lacks-state.md)
- [A gateway used several times its memory_limit](bugs/gateway-uncounted-memory.md)
- [A stopping gateway deleted its successor's Unix socket](bugs/gateway-unlinks-socket-of-successor.md)
- [SIGUSR2 restarted the old program after a symbolic link had changed](bugs/gateway-upgrade-ignores-symbolic-link.md)
- [Two gateways that had each lost another member tied, and the sessions of one ended](bugs/gateways-tie.md)
- [An unrelated UPDATE changed a generated column](bugs/generated-column-recomputed.md)
- [An upsert that generates its shard key fails at random](bugs/generated-shard-key-fails-upsert.md)
- [The SQL generator never produced the statements behind many wrong answers](bugs/generator-missed-statement-kinds.md)
- [A GRANT on another table failed a serializable report](bugs/grant-fails-snapshot-report.md)
- [The privilege functions refused WITH GRANT OPTION](bugs/grant-option-in-privilege-functions.md)
- [Grouping sets took different expressions for one key](bugs/grouping-sets-confuse-keys.md)
- [`EXCEPTION WHEN OTHERS` caught the refusals of routing](bugs/handler-catches-routing-refusal.md)
- [An exception handler released the lock of a concurrent index build or drop](bugs/handler-releases-index-gate.md)
- [Errors still revealed the rows that a view hides](bugs/hidden-row-errors.md)
- [An identity column needed a privilege on its sequence](bugs/identity-needs-sequence-privilege.md)
- [An idle gateway closed its port before its successor could start](bugs/idle-gateway-exits-before-successor.md)
- [An idle listener never learned that its session was lost](bugs/idle-listener-of-lost-session.md)
- [Idle listeners stalled all requests, and took the memory of small transactions](bugs/idle-listeners-stall-and-fill-memory.md)
- [Idle stacks kept the primary out of memory](bugs/idle-stacks-keep-pages.md)
- [An idle transaction keeps an abandoned pair answering queries](bugs/idle-transaction-prolongs-stale-reads.md)
- [Large settings end the connection in an implicit transaction (open)](bugs/implicit-transaction-outgrows-portable-state.md)
- [The READ COMMITTED recheck skipped subqueries, outer joins and sorted outputs](bugs/incomplete-recheck.md)
- [A REVOKE was incomplete or named the wrong role, and any role could block it](bugs/incomplete-revocations.md)
- [CREATE INDEX CONCURRENTLY did not end beside fast writers](bugs/index-build-beside-fast-writers.md)
- [The catch-up with a concurrent index ran inside every nested statement](bugs/index-catch-up-in-nested-statements.md)
- [An index kept the entry of a deleted row if its function's result had changed](bugs/index-entry-outlives-row.md)
- [A concurrent build of an index on a function fails statements without a shard key](bugs/index-on-function-fails-keyless-statement.md)
- [A primary with other time zone data corrupted an index on a local date](bugs/index-on-other-time-zone-rules.md)
- [The rebuild of an index after a tzdata update dropped range locks, and a seat was sold twice](bugs/index-rebuild-drops-range-locks.md)
- [A shard key through `IN`, a CTE, a list of rows or `current_user` was not recognized](bugs/indirect-shard-keys-are-refused.md)
- [The queue entry of a restarted routine closed a cycle that was no deadlock](bugs/inherited-wait-closes-cycle.md)
- [An INSERT that an outdated shard map had routed failed in its deferred trigger](bugs/insert-keeps-outdated-route.md)
- [An interrupted `backup --database` could not be repeated](bugs/interrupted-database-backup.md)
- [After an interrupted restore, the advice started an empty cluster, or removed votes](bugs/interrupted-restore-cannot-continue.md)
- [`INTERVAL $1 MINUTE` was accepted, and read its parameter as seconds](bugs/interval-parameter-loses-unit.md)
- [The interval `02:30.0` was read as hours and minutes](bugs/interval-zero-fraction.md)
- [One view of 0.1.0 that no longer binds failed the dump of the whole database](bugs/invalid-view-fails-dump.md)
- [An inner JOIN USING always returned the left input's value](bugs/join-using-returns-left-value.md)
- [`json` operators accept an invalid escape in a string that they do not read](bugs/json-operators-skip-invalid-escapes.md)
- [A char(n) comparison on a varchar key column missed rows](bugs/key-suffix-of-another-type.md)
- [A trigger could not insert into a copied table without a primary key](bugs/keyless-audit-table-needs-first-pair.md)
- [`archive disable` reported success without the commits of a lagging archive](bugs/lagging-archive-ends-silently.md)
- [A follower that fell 32 MiB behind lost its sessions and started over](bugs/lagging-follower-loses-sessions.md)
- [A rejoining node advised a forced promotion, and then continued by itself](bugs/lagging-record-asks-for-operator.md)
- [A subscriber that was catching up delayed the queries of an idle pair](bugs/lagging-stream-delays-idle-pair.md)
- [An autocommit SELECT with over 256 KiB of parameters took locks](bugs/large-bind-split-from-execute.md)
- [A row with over 64 MiB of text could not be restored from an uncompressed archive](bugs/large-copy-data-message.md)
- [One row of over 48 MiB made every move of its shard fail](bugs/large-row-blocks-move.md)
- [A cursor or a driver could not read a distributed table of over 48 MiB](bugs/large-scan-of-all-pairs-fails.md)
- [A session or old row of over 32 MiB kept every restarted node out of the pair](bugs/large-session-blocks-rejoin.md)
- [A checkpoint's undo was read a page at a time, and held three times](bugs/large-undo-in-checkpoints.md)
- [Values on overflow pages were cold after a takeover](bugs/large-values-cold-after-takeover.md)
- [A switchover of sites, or an orderly stop, left the last commits out of the archive](bugs/last-commits-stay-unarchived.md)
- [A late answer from etcd extended the lease, so a replaced pair acknowledged commits](bugs/late-etcd-answer-extends-lease.md)
- [A voter that returned late lost the evidence of a missing commit](bugs/late-voter-loses-witnessed-commit.md)
- [NOTIFY or LISTEN was lost when its transaction continued on another pair](bugs/leading-notify-is-dropped.md)
- [With a long `failure_timeout`, the loss of etcd alone stopped a pair](bugs/lease-with-long-failure-timeout.md)
- [LIMIT and OFFSET on two sides of a parenthesis were refused](bugs/limit-around-parenthesis-refused.md)
- [Listeners missed notifications, got earlier ones, or got them out of commit order](bugs/listen-position-and-commit-order.md)
- [A listener got no notification after a Close without Sync](bugs/listener-after-close-without-sync.md)
- [The independent check put no time bound on a request that can wait for a lock](bugs/lock-waits-without-time-bound.md)
- [A locking SELECT omitted the rows that its own WITH query wrote](bugs/locking-select-omits-rows-of-own-write.md)
- [pg_advisory_unlock and ROLLBACK TO kept locks that PostgreSQL releases](bugs/locks-released-late.md)
- [`log_level = "error"` removed the login events](bugs/log-level-drops-login-events.md)
- [Health checks, protocol 3.2 and some Unicode passwords failed at login](bugs/login-differences.md)
- [Login salts showed which roles of a distributed database exist](bugs/login-salt-reveals-roles.md)
- [Four slow expressions blocked every larger statement of other sessions](bugs/long-jobs-block-other-sessions.md)
- [A serializable lookup by a secondary key deadlocks with an update of that key](bugs/lookup-deadlocks-with-key-update.md)
- [Open: a lossy machine with a member and etcd's leader stalls statements for up to 7 s](bugs/lossy-etcd-leader.md)
- [A lossy gateway waited 6 s or more, although the primary heard no client](bugs/lossy-gateway-cut-off.md)
- [One gateway host with packet loss caused a handover every few seconds](bugs/lossy-gateway-handovers.md)
- [A member with packet loss kept its role, or became the only member](bugs/lossy-member-wins.md)
- [A connection kept committing after it had lost its advisory lock](bugs/lost-advisory-lock-unnoticed.md)
- [A COMMIT that never ran got the reply of an earlier one](bugs/lost-branch-answers-later-commit.md)
- [A pair repeated sequence values after a forced promotion or a power loss](bugs/lost-commits-repeat-sequence-values.md)
- [An error of the publisher named a valid transaction for SKIP](bugs/lost-connection-invites-skip.md)
- [A lost add-pair or ALTER DEFAULT PRIVILEGES could not be repaired in the usual way](bugs/lost-ddl-cannot-be-repaired.md)
- [An idle transaction kept its locks if the gateway missed the end of its active session](bugs/lost-end-notice-keeps-locks.md)
- [A lost ALTER TYPE ... ADD VALUE could not be repeated](bugs/lost-enum-label-cannot-be-repeated.md)
- [After slow answers of etcd, one lost request kept a healthy member from acting for seconds](bugs/lost-etcd-check.md)
- [A lost pair could not be abandoned beside a joining pair, or beside a second lost pair](bugs/lost-pair-cannot-be-abandoned.md)
- [A lost rewrite of a table hid its partly committed transactions](bugs/lost-rewrite-hides-split-transaction.md)
- [A session without a valid role could change the defaults of all roles](bugs/lost-role-changes-all-defaults.md)
- [A lost table hid its partly committed transactions](bugs/lost-table-hides-split-transaction.md)
- [A shard move or a drain failed an application's transaction](bugs/maintenance-fails-applications.md)
- [An administrator's REFRESH or REINDEX ran the owner's functions as SUPERUSER](bugs/maintenance-runs-as-administrator.md)
- [The majority read for a lease ignored a member with a late name, and failed on a lagging one](bugs/majority-read-misses-members.md)
- [A materialized view was accepted as a partition or as a foreign key's target](bugs/materialized-view-as-table.md)
- [MERGE into an inheritance parent with a trigger crashed the primary](bugs/merge-into-inheritance-parent.md)
- [`11:59:59.9999999 PM` was stored as noon](bugs/meridiem-after-rounding.md)
- [`10:00 PM-05:30` had another value than in PostgreSQL](bugs/meridiem-before-offset.md)
- [A loop over no rows violated a NOT NULL domain](bugs/missing-row-checked-by-domains.md)
- [Most of PostgreSQL's zone abbreviations were invalid input](bugs/missing-zone-abbreviations.md)
- [A shard move let a violated constraint become valid](bugs/move-escapes-validation.md)
- [Moving an invalid view of 0.1.0 to a schema changed the defaults and views of other tables](bugs/moved-invalid-view-changes-definitions.md)
- [After a password change, a gateway upgrade ended a connection that was changing its pair](bugs/moving-connection-loses-its-sponsor.md)
- [A time in MSK was an hour late in the hour that Moscow skipped in 2011](bugs/msk-in-skipped-hour.md)
- [The nodes' corrections of the directory renamed healthy pairs](bugs/name-claims-rename-healthy-pairs.md)
- [A column of type name lost its collation](bugs/name-column-collation.md)
- [A name with 33 million parts stalled all sessions for 3 s](bugs/name-with-millions-of-parts.md)
- [After a restore of a snapshot that an earlier release wrote, a name served its former database](bugs/names-in-earlier-snapshots.md)
- [The text of a nested record stalled all sessions for 3 to 6 s](bugs/nested-record-text-doubles.md)
- [A function's update was lost, and its read left the transaction's snapshot](bugs/nested-statement-anomalies.md)
- [The new counter of a sequence's bound missed announcements](bugs/new-bound-counter-misses-announcements.md)
- [A connection that logged in after a pair's restart ended with 08007](bugs/new-connection-inherits-lost-session.md)
- [A gateway did not know a database that had just been created](bugs/new-database-is-unknown-to-gateway.md)
- [After a restore, each new subscription was silently disabled](bugs/new-subscription-disabled-after-restore.md)
- [A new table hid the source of its own definition, and a declared operator a built-in one](bugs/new-table-hides-its-sources.md)
- [A cascade deleted rows that a NO ACTION key protects](bugs/no-action-after-cascades.md)
- [After DDL, a transaction got no notices from other pairs](bugs/notices-dropped-after-ddl.md)
- [NULLIF converted a date or a timestamp to the other argument's type](bugs/nullif-converts-time.md)
- [COPY and arrays did not accept the names of regclass, regtype and regnamespace](bugs/object-names-in-copy-and-arrays.md)
- [A batch without columns added an offset to a null pointer](bugs/offset-of-null-batch.md)
- [ON COMMIT DELETE ROWS used up object ids](bugs/on-commit-delete-rows-uses-ids.md)
- [One temporary schema stopped the removal of all](bugs/one-temporary-schema-stops-cleanup.md)
- [Snapshots of an only member hid its admission of a standby](bugs/only-member-snapshots.md)
- [A faulty machine could become the only member, and then two healthy nodes could not serve](bugs/only-member-window.md)
- [COPY accepted parameters](bugs/open-session-differences.md)
- [An open transaction could not commit or prepare on an exhausted disk](bugs/open-transaction-cannot-end-on-exhausted-disk.md)
- [A subscription stored stale defaults that call a function through an operator](bugs/operator-in-default-is-batched.md)
- [An operator on a domain was chosen by its base types](bugs/operator-on-domain.md)
- [Orphans committed under a valid foreign key on partitions, or after a large serializable read](bugs/orphans-under-partitioned-foreign-key.md)
- [The notices of other pairs never reached the client](bugs/other-pairs-drop-notices.md)
- [Other pairs ran a routine's DDL and row changes with the settings of the statement's end](bugs/other-pairs-use-final-settings.md)
- [An outdated directory cache made a crash or upgrade close connections](bugs/outdated-directory-cache-ends-connections.md)
- [After a restore of etcd, a name served a deleted or another database, or the nodes exited](bugs/outdated-directory-names.md)
- [A plan that DDL had outdated kept its work for the other pairs](bugs/outdated-plan-keeps-its-route.md)
- [The schema owner could replace a cast between built-in types](bugs/owner-replaces-builtin-cast.md)
- [A pair could not resume after a reboot, a new hardware id or an orderly stop](bugs/pair-cannot-resume.md)
- [A primary that started without etcd resolved no branch and no deadlock](bugs/pair-without-etcd-knows-no-peer.md)
- [The pairs bound one statement to different definitions](bugs/pairs-bind-different-definitions.md)
- [Pairs gave equal ids to rows without a primary key](bugs/pairs-have-equal-row-ids.md)
- [A query failed with 0A000 while a commit changed the shard key in its view or policy](bugs/pairs-redirect-by-different-definitions.md)
- [A new increment or setval made pairs return sequence values again](bugs/pairs-repeat-sequence-values.md)
- [Concurrent DDL dropped a table on some pairs only](bugs/pairs-resolve-ddl-separately.md)
- [A test's parallel restore into PostgreSQL deadlocked](bugs/parallel-restore-into-postgres-deadlocks.md)
- [A trigger that counts rows in a setting kept one pair's count](bugs/parallel-triggers-lose-setting-changes.md)
- [A parameter had only the base type of its domain](bugs/parameter-without-domain.md)
- [CREATE TABLE AS refused parameters, and a function call one of type void](bugs/parameters-refused.md)
- [Parse took no table lock, so a statement behind a migration kept the old types](bugs/parse-without-table-locks.md)
- [A procedure that had committed was reported as rolled back](bugs/partial-reply-hides-commit.md)
- [An UPDATE or DELETE without a key read another `last_value` on each pair](bugs/participant-reads-own-sequence-position.md)
- [A row had another `ctid` through its parent than in its partition](bugs/partition-row-has-two-ctids.md)
- [The cache of patterns kept 2.5 GB after 31 small statements](bugs/pattern-cache-omits-captures.md)
- [A backup that was paused for 2 s could fail](bugs/paused-backup-fails.md)
- [A member that was paused 95% of the time was replaced late, or never](bugs/paused-member-replaced-late.md)
- [A locking cursor evaluated expressions too often](bugs/paused-query-repeats-expressions.md)
- [A subscriber that did not read filled the gateway](bugs/paused-subscriber-fills-gateway.md)
- [The transactions of a pipeline shared its arrival time](bugs/pipeline-shares-arrival-time.md)
- [The planner removed a needed join, and split a `citext` group](bugs/planner-trusts-partial-uniqueness.md)
- [CREATE TABLE AS and queries of all pairs scanned an index without its lock](bugs/plans-without-index-locks.md)
- [PL/pgSQL gave other values than PostgreSQL, or refused valid code](bugs/plpgsql-values.md)
- [Conditions, errors, `pg_locks` and EXPLAIN showed rows that a policy hides](bugs/policies-reveal-hidden-values.md)
- [WITH CHECK missed a moved row, and followed the unique checks of a table with a generated column](bugs/policy-checked-on-another-row.md)
- [An INSERT with a row limit reported success before the other pairs had accepted its rows](bugs/portal-suspends-before-other-pairs.md)
- [Three kinds of condition on a join view or EXCEPT still scanned and locked a whole table](bugs/prefilters-without-indexes.md)
- [COMMIT PREPARED waits for a standby without a limit](bugs/prepared-decision-never-refused.md)
- [EXECUTE rounded an argument by another schema's domain](bugs/prepared-domain-resolved-at-execute.md)
- [Prepared statements resolved 'now' to 1970, and kept literals of a former column type](bugs/prepared-literals-rewritten.md)
- [Prepared transactions that only held locks filled an exhausted disk](bugs/prepared-locks-fill-exhausted-disk.md)
- [A pair that was still prepared used the old definitions](bugs/prepared-pair-uses-old-definitions.md)
- [pgjdbc's ROLLBACK was refused for lack of memory](bugs/prepared-rollback-refused.md)
- [A transaction that was prepared after SET ROLE belonged to the login role](bugs/prepared-transaction-owner.md)
- [Prepared transactions that filled the memory limit could not end](bugs/prepared-transactions-at-memory-limit.md)
- [A slot was lost although two nodes had its WAL](bugs/primary-lacks-slot-wal.md)
- [A primary that had lost the gateways and etcd kept its role](bugs/primary-without-gateways-and-etcd.md)
- [Locks and ON CONFLICT needed other privileges than in PostgreSQL](bugs/privileges-of-locks-and-upserts.md)
- [A promoted pair that differed could serve, or seemed to](bugs/promoted-pair-escapes-its-fence.md)
- [After a forced promotion, a database silently mixed two states](bugs/promoted-pair-serves-a-mix.md)
- [A promoted spare that could not reach etcd renewed the lease of the pair that it replaced](bugs/promoted-spare-renews-lease.md)
- [A forced promotion dropped or revived the last commits of a log, and reported no loss](bugs/promotion-misjudges-last-commits.md)
- [After the loss of etcd's data, `promote` missed an earlier promotion and reported no loss](bugs/promotion-misses-earlier-promotion.md)
- [`promote` reported lost commits as kept](bugs/promotion-report-overstates.md)
- [A forced promotion or a restore left a transaction across pairs half committed](bugs/promotion-splits-a-transaction.md)
- [After a restore of etcd, promoting one member published a refused commit](bugs/promotion-trusts-restored-record.md)
- [A provisional table lock was never released, and the next waiter crashed the primary](bugs/provisional-table-lock-outlives-its-session.md)
- [The purge waited behind scans of whole tables, until every write failed with 53200](bugs/purge-behind-scans.md)
- [After a ROLLBACK on a low disk, DROP and TRUNCATE returned no space](bugs/purge-waits-before-a-drop.md)
- [Quadratic planner steps did not yield, and the primary aborted](bugs/quadratic-planning.md)
- [`OPERATOR(schema.=)` refused citext in `ANY`, and was ignored in a row comparison](bugs/qualified-any-refuses-citext.md)
- [`OPERATOR(schema.=) ANY` used the built-in operator for elements without the domain](bugs/qualified-any-uses-builtin-operator.md)
- [A query behind the removal of the last other pair got 08P01](bugs/query-behind-last-removal-fails.md)
- [A query of a materialized view failed instead of waiting for its first REFRESH](bugs/query-fails-beside-first-refresh.md)
- [The independent check accepted any delay before a waiter entered its queue](bugs/queue-entry-not-checked.md)
- [Time input refused the quotes around a value](bugs/quoted-time-input.md)
- [A routine's error code restarted its statement for ever](bugs/raised-code-taken-for-routing.md)
- [`row_number()` with a frame offset crashed the primary](bugs/ranking-function-locates-frame.md)
- [A day of the year, a Julian day, `allballs` and `DST` were refused](bugs/rare-time-input-refused.md)
- [Attaching a detached replica again left two replicas](bugs/reattached-replica-supersedes-source.md)
- [No command promoted a replica whose voters had rebooted](bugs/rebooted-replica-cannot-be-promoted.md)
- [A pair that was deleted or renamed during its creation left a record under the old name](bugs/record-of-released-name.md)
- [A recursive CTE accepted another type modifier in its recursive term](bugs/recursive-cte-type-modifier.md)
- [A cursor that followed its function was bound again with other settings](bugs/redirected-cursor-is-bound-again.md)
- [REFRESH SEQUENCES skipped a partitioned table without partitions](bugs/refresh-skips-table-without-partitions.md)
- [A donor without a standby halved its share of every sequence every 5 s](bugs/refused-donation-halves-sequence-share.md)
- [A refused PREPARE TRANSACTION kept its locks on other pairs](bugs/refused-prepare-keeps-branches.md)
- [A refused CREATE or DROP SUBSCRIPTION still created or dropped the slot](bugs/refused-subscription-ddl-changes-slot.md)
- [A regclass[] literal in a default or a CHECK did not follow a rename](bugs/regclass-array-follows-rename.md)
- [An optional group inside a loop captured wrongly, or aborted the primary](bugs/regex-optional-iterations-in-loop.md)
- [A regular expression of 442 bytes aborted the primary](bugs/regex-repeats-empty-groups.md)
- [A reinstated or promoted node shared a machine with another node of its pair](bugs/reinstatement-ignores-placement.md)
- [Data of an earlier release was not compared after a promotion or a restore](bugs/released-pair-is-never-compared.md)
- [A removed pair failed a repeated drain-pair and a restore](bugs/removed-pair-fails-commands.md)
- [A power failure just after the last third voter's removal needs a confirmation](bugs/removed-witness-needs-confirmation.md)
- [RENAME COLUMN changed the join of a view with NATURAL JOIN](bugs/rename-changes-natural-join-view.md)
- [After a clock correction, a returning spare reverted a rename](bugs/rename-reverted-after-clock-correction.md)
- [One failure during a rename left the pair without a primary, and a reused name ended nodes](bugs/rename-with-one-failure.md)
- [After a restore of etcd, a pair that had been renamed and then deleted served under its first name](bugs/renamed-and-deleted-pair-returns.md)
- [The manual's repair of lost DDL corrupted rows](bugs/repair-decodes-rows-of-another-layout.md)
- [A query of a repair decoded the rows of another table](bugs/repair-query-reads-renamed-table.md)
- [A repair saved a promoted pair's outdated copy of a table](bugs/repair-saves-outdated-copy.md)
- [A repair session gave a promoted pair's outdated state to the others](bugs/repair-spreads-outdated-state.md)
- [While etcd was down, a repair made a member give up its role](bugs/repair-without-etcd.md)
- [A takeover during DDL dropped a table's rows on one pair](bugs/repeated-ddl-drops-its-trees.md)
- [After a restore of etcd, two histories had the same epoch](bugs/repeated-epoch-after-restore.md)
- [A subquery in the select list did not match the same one in GROUP BY or ORDER BY](bugs/repeated-subquery-key-refused.md)
- [A table with 150,000 equal `UNIQUE` constraints aborted the primary](bugs/repeated-unique-is-quadratic.md)
- [A local replica lost its certificates in a power failure](bugs/replica-certificates-not-synced.md)
- [A subscription fired other triggers than PostgreSQL, and at other times](bugs/replicated-update-fires-wrong-triggers.md)
- [On a slow link, one bulk write withheld the replies of all sessions](bugs/reply-permits-expire-in-transit.md)
- [Requests wait 30 s for a pair that was killed and abandoned](bugs/requests-wait-for-an-abandoned-pair.md)
- [Memory that no limit counted took a node past its documented size](bugs/resident-memory.md)
- [A takeover failed a large statement with 53200](bugs/restart-doubles-undo.md)
- [A node that kept restarting on a failed disk was never replaced](bugs/restart-loop-never-replaced.md)
- [After COMMENT ON, a restarted statement read outside its advisory lock](bugs/restart-lost-snapshot-after-unlock.md)
- [A restarted statement repeated its calls to advisory locks and sequences](bugs/restart-repeated-advisory-calls.md)
- [A takeover repeated setval, so nextval returned values twice](bugs/restart-repeated-setval.md)
- [Open: a member that restarts while etcd is down does not bring the replies back](bugs/restart-without-etcd.md)
- [A distributed COMMIT skipped its deferred checks](bugs/restarted-commit-step-skips-checks.md)
- [The EXCEPTION blocks of a restarted statement released too much and too little](bugs/restarted-exception-blocks.md)
- [A restarted routine took new snapshots](bugs/restarted-routine-takes-new-snapshots.md)
- [A restarted statement paid for its first attempt](bugs/restarted-statement-leftovers.md)
- [A restore asked for a pair that had been drained](bugs/restore-asks-for-drained-pair.md)
- [A restore to the middle of an addition or of a repair could not continue](bugs/restore-during-a-change-of-pairs.md)
- [A backup that was restored into a retired node could not become a pair](bugs/restore-into-retired-node.md)
- [A restored database returned sequence values that its rows had](bugs/restore-repeats-sequence-values.md)
- [Pairs that were restored to different times formed a database](bugs/restore-times-were-not-compared.md)
- [After a restore of etcd, a database that had replaced another of its name vanished](bugs/restored-etcd-hides-replaced-database.md)
- [A restore of etcd revived a deleted pair](bugs/restored-etcd-revives-deleted-pair.md)
- [A restored subscription without a position accepted an advanced slot](bugs/restored-subscription-skips-gap.md)
- [A resumed commit turned a complete reply into a partial one](bugs/resumed-commit-partial-reply.md)
- [Retries were refused while an abandoned pair stored its new map](bugs/retries-outrun-abandoned-pairs-map.md)
- [A pair that had lost a shard's move and its return served outdated rows](bugs/returned-shard-has-outdated-rows.md)
- [A site that was lost during its promotion deposed the site that had been promoted since](bugs/returning-site-deposes-later-promotion.md)
- [A function in ALTER TABLE read the table as empty](bugs/rewrite-hides-rows-from-its-function.md)
- [The code for a definite rollback was also pgjdbc's code for a closed socket](bugs/rollback-code-shared-with-drivers.md)
- [The rollback of very many writing statements stalled every session of the pair](bugs/rollback-of-many-statements.md)
- [On low disks, one ROLLBACK made all nodes reload their data, and every session ended](bugs/rollback-reloads-all-nodes.md)
- [A request that had committed was answered with "rolled back"](bugs/rollback-reported-for-committed-request.md)
- [A rolled-back RESTART changed the bound of a sequence](bugs/rolled-back-restart-changes-bound.md)
- [Routines that kept handling errors stalled other sessions](bugs/round-trips-evade-time-slices.md)
- [A default that rounded past the last timestamp made its table unreadable](bugs/rounded-default-blocks-table.md)
- [A distributed connection stopped surviving crashes after one shortage of shared memory](bugs/routed-connection-loses-its-journal.md)
- [A DELETE without a key skipped rows if a routine hid the name of a setting](bugs/routine-hides-setting-name.md)
- [The cached plans of routines kept the primary out of memory](bugs/routine-plans-count-nowhere.md)
- [A routine read the position from before its restart of a sequence](bugs/routine-reads-sequence-before-restart.md)
- [A routine's LOCK TABLE or DDL replaced a REPEATABLE READ snapshot](bugs/routine-replaces-transaction-snapshot.md)
- [A routine's rows and names disagreed with its statements](bugs/routine-rows-converted-by-position.md)
- [A routine's lock_timeout and READ ONLY had no effect](bugs/routine-settings-without-effect.md)
- [CREATE FUNCTION with 150,000 SET clauses aborted the primary](bugs/routine-with-many-settings.md)
- [A routine's statement that met DDL was skipped, yet reported success](bugs/routine-write-lost-beside-ddl.md)
- [A function that deleted the updated row crashed the primary or corrupted an index](bugs/routine-writes-row-before-its-update.md)
- [A statement that a routing signal restarted kept effects of its first attempt](bugs/routing-restart-leftovers.md)
- [Row filters were combined without regard to the operations that their publications publish](bugs/row-filters-ignore-operations.md)
- [A row's identity was only its primary key](bugs/row-identity.md)
- [A stored value whose text exceeded 64 MiB could not be read or dumped](bugs/row-text-over-value-limit.md)
- [Open: following a row that returns to its former keys takes quadratic time](bugs/row-that-returns-to-its-key.md)
- [A statement did not see the settings that its row trigger changed](bugs/row-trigger-setting-is-not-read.md)
- [Two failover rules could be removed without a failing test](bugs/rules-without-a-failing-test.md)
- [Adjacent comments or operators kept the parser busy for hours](bugs/scanner-is-quadratic.md)
- [`tsvector` and `tsquery` values had another order than in PostgreSQL](bugs/search-types-sort-by-bytes.md)
- [A gateway's second cut, or a lossy gateway's cut beside a healthy one, stalled for over 6 s](bugs/second-gateway-cut.md)
- [A second promotion forgot an unaccepted loss, or a donated share](bugs/second-promotion-forgets-a-loss.md)
- [A second ALTER COLUMN TYPE kept the cast that the first one wrote](bugs/second-type-change-keeps-cast.md)
- [COMMIT did not sync a sequence call whose savepoint was rolled back](bugs/sequence-call-in-rolled-back-savepoint.md)
- [DDL on a sequence did not wait for callers of nextval, and the wrong readers locked it](bugs/sequence-functions-take-no-lock.md)
- [ORDER BY did not decide the order of a serializable query's row locks](bugs/serializable-locks-in-scan-order.md)
- [Allowing lost sessions turned off checks that do not depend on them](bugs/session-loss-allowance-too-wide.md)
- [Five small differences in a session's settings and state](bugs/session-state-differences.md)
- [A distributed session's state was refused from 48 MiB](bugs/session-state-ends-at-48-mib.md)
- [set_config was dropped, unseen or forgotten](bugs/set-config-effects.md)
- [setval set only its own pair if its block or statement then failed](bugs/setval-before-error-sets-one-pair.md)
- [setval on another sequence changed lastval](bugs/setval-changes-lastval.md)
- [A statement that changed a setting was routed by its old value](bugs/shard-key-follows-old-setting.md)
- [A view's shard key was evaluated before the privilege check](bugs/shard-key-precedes-privilege-check.md)
- [A shuffle of a large array stalled its thread](bugs/shuffle-never-yields.md)
- [A SIGTERM just after SIGUSR2 skipped the drain](bugs/sigterm-during-gateway-upgrade.md)
- [Members on old disks resume without a commit if every witness is silent](bugs/silent-witnesses.md)
- [The simulator confirmed every recovery that claimed to have no witness](bugs/simulator-confirms-needless-wait.md)
- [`site promote` did not name a silent node that could have more commits](bugs/site-promotion-names-no-silent-node.md)
- [`site promote` chose a node with a deposed history, and lost the commits that had arrived](bugs/site-promotion-takes-deposed-log.md)
- [A site's promotion discarded an acknowledged commit that had arrived](bugs/site-promotion-voids-arrived-commit.md)
- [LIMIT with SKIP LOCKED locked rows on every pair](bugs/skip-locked-locks-each-pair.md)
- [SKIP LOCKED and NOWAIT missed a commit on a participant that had been without a primary](bugs/skip-locked-misses-an-acknowledged-commit.md)
- [The creation of a slot crashed the primary beside a transaction with only undone writes](bugs/slot-creation-beside-undone-writes.md)
- [A deadlock with the creation of a slot was never detected](bugs/slot-creation-deadlock.md)
- [One sort, one UPDATE or one damaged byte stopped a replication slot](bugs/slot-lost-to-transient-space.md)
- [A commit was in neither the snapshot nor the stream of a new slot](bugs/slot-misses-commit-beside-publication.md)
- [A node never regained the WAL of a slot that a low disk had cost it](bugs/slot-wal-is-never-fetched.md)
- [With a slow etcd, a primary did not hand over](bugs/slow-etcd-handover.md)
- [With a slow etcd, a takeover waited for three requests in a row](bugs/slow-etcd-takeover.md)
- [JSON paths with repeated keys, logarithms near 1, and two valid expressions that were refused](bugs/small-function-differences.md)
- [A small `PREPARE TRANSACTION` failed while ordinary commits succeeded](bugs/small-prepare-counts-as-large.md)
- [Many small statements took a node past its documented size](bugs/small-statements-exceed-resident-bound.md)
- [Wrong values of intervals, time frames and `uuidv7`](bugs/small-wrong-time-values.md)
- [Beside DDL, a snapshot saw a row that its own cascade had deleted, or lost its enum type](bugs/snapshot-beside-ddl.md)
- [A snapshot kept a revoked membership or BYPASSRLS](bugs/snapshot-keeps-row-security-access.md)
- [A takeover gave 72000 to the statement that ended a snapshot phase](bugs/snapshot-phase-loses-pin.md)
- [A snapshot reader lost its privileges on a replaced view](bugs/snapshot-reader-privileges.md)
- [A spare host handed its role back to a node whose disk was full](bugs/spare-host-resigns-to-full-node.md)
- [A rejoining spare filled its disk, and then exited at every start](bugs/spare-outgrows-its-disk.md)
- [Open: a spare that restarts while etcd is down stops the pair's replies](bugs/spare-restart-without-etcd.md)
- [Before Linux 6.13, stacks beyond the first 16,384 had no guard page](bugs/stacks-without-guard.md)
- [A renamed enum label was stored again, and DDL on a type broke the tables that use it](bugs/stale-enum-label-and-changed-row-type.md)
- [The error of a stale prepared statement followed BindComplete](bugs/stale-statement-after-bind-complete.md)
- [A stalled or slow disk beside a role change stopped the pair](bugs/stalled-disk-beside-role-change.md)
- [A node with a stalled disk was ready, was never replaced, and made `backup` hang](bugs/stalled-disk-counts-as-healthy.md)
- [A function with a RETURN body took the collation of its call](bugs/standard-body-took-collation-of-call.md)
- [A standby reported that its pair could commit while the primary held all replies](bugs/standby-in-sync-without-lease.md)
- [After a restart of both members, the standby waited for a primary that reached no quorum](bugs/standby-waits-for-primary-without-quorum.md)
- [A member with slow reads delayed requests without end, and the healthy spare did not replace it](bugs/standby-with-slow-reads-stays.md)
- [Without a spare, a standby that the gateways could not reach replaced a healthy primary](bugs/standby-without-clients-wins.md)
- [`ROW(w.*, w.*, ...)` took a node past its memory bound](bugs/stars-expand-without-limit.md)
- [One statement created or dropped a slot twice without an error](bugs/statement-creates-slot-twice.md)
- [A statement distributed a table that it was reading](bugs/statement-distributes-table-that-it-reads.md)
- [A move of shards hid rows from SKIP LOCKED, and failed an INSERT's deferred trigger](bugs/statements-beside-a-move.md)
- [`holdfast status` advised emptying the only copy of commits that a promotion had given up](bugs/status-advises-emptying-only-copy.md)
- [`status` reported a pair in sync while an expired lease held every reply](bugs/status-ignores-expired-lease.md)
- [`status` and `confirm-recovery` reported what was false](bugs/status-reports-false-health.md)
- [A script of SET statements filled the primary's memory with frames](bugs/steps-mirror-without-flow-control.md)
- [An orderly stop during a handover was not recorded](bugs/stop-during-handover-not-recorded.md)
- [Snapshots of members that had stopped in order hid later commits](bugs/stopped-member-snapshots.md)
- [A view with a cast from a domain gave wrong rows under `ROLLUP`](bugs/stored-domain-cast-changes-grouping.md)
- [Generated columns and unique indexes ignored the abbreviations of the session's zone](bugs/stored-expressions-ignore-session-zone.md)
- [Indexes and CHECK constraints of 0.1.0 made valid writes fail after the upgrade](bugs/stored-expressions-of-first-release.md)
- [A literal in a CHECK or an index changed its value with the column's type](bugs/stored-literal-follows-column-type.md)
- [Two corrections of the binder broke stored indexes, constraints and views](bugs/stored-nullif-and-recursive-views.md)
- [A stored query lost a cast from a domain to its base type](bugs/stored-query-loses-domain-cast.md)
- [A relation name in a default or a CHECK was resolved at each write](bugs/stored-regclass-resolved-late.md)
- [Definitions of both releases changed their values, or failed, after the upgrade](bugs/stored-text-read-by-new-rules.md)
- [New checks refused views and conflict targets that the last release accepted](bugs/stricter-key-checks.md)
- [A subscription shared statements although a field's domain reads the table](bugs/subscription-batches-nested-domains.md)
- [A replicated DELETE removed a row of another source](bugs/subscription-changes-row-of-other-source.md)
- [CREATE and DROP SUBSCRIPTION failed unless Sync followed at once](bugs/subscription-ddl-refused-before-flush.md)
- [A subscription missed a new trigger or key of a partition](bugs/subscription-misses-partition-ddl.md)
- [A subscription dropped updates and deletes of rows whose identity it had rounded](bugs/subscription-misses-rounded-keys.md)
- [A replicated change that crashed the primary also crashed its successor](bugs/subscription-repeats-crash.md)
- [A bulk INSERT stopped its subscriber for good with 53200](bugs/subscription-stops-on-bulk-insert.md)
- [A value over 32 MiB stopped a subscription for good](bugs/subscription-stops-on-large-value.md)
- [An update of a partitioned table without a key stopped a subscription for good](bugs/subscription-stops-on-partitioned-table.md)
- [A subscription applied changes through a table's former types and key](bugs/subscription-uses-stale-definitions.md)
- [The gateway's supervisor forked beside the allocator's thread](bugs/supervisor-forks-beside-allocator-thread.md)
- [A syntax error repeated the password](bugs/syntax-error-repeats-password.md)
- [Notifications, commit outcomes and prepared locks filled every disk](bugs/system-trees-fill-the-disk.md)
- [PostgreSQL's dump of a view with a whole-row reference was refused](bugs/table-name-as-type.md)
- [A query failed with 42P01 although its table always existed](bugs/table-replaced-during-binding.md)
- [A short takeover aborted a COMMIT that had run for over 5 s](bugs/takeover-aborts-slow-vote.md)
- [A takeover split a transaction whose reply was waiting for a log sync](bugs/takeover-before-the-end-of-a-reply.md)
- [A takeover counted as idle time and as waiting for a standby, and lock_timeout started again](bugs/takeover-counted-against-timeouts.md)
- [`--target-lsn` restored another timeline's commits, or another frame](bugs/target-lsn-is-ambiguous.md)
- [`--target-name` restored the pairs of a database to different times](bugs/target-name-gives-two-times.md)
- [Text search of a large value aborted the primary](bugs/text-search-in-one-step.md)
- [The time in `2024-01-15-10:30:00` was taken for a zone offset](bugs/time-after-hyphen.md)
- [Times and intervals were accepted with punctuation that PostgreSQL rejects](bugs/time-input-ignores-punctuation.md)
- [`SET TIME ZONE INTERVAL '2' HOUR` set an offset of two seconds](bugs/time-zone-interval-fields.md)
- [A timeout reported an error that the routine handles](bugs/timeout-reports-handled-error.md)
- [`statement_timeout` started again on another pair](bugs/timeout-restarts-on-other-pairs.md)
- [With hundreds of gateway threads, TLS handshakes timed out and kept a restarted node out of the pair](bugs/tls-handshakes-repeat.md)
- [A run of dollar signs took quadratic time, and ignored the timeout](bugs/token-estimate-is-quadratic.md)
- [With a wrong clock, a restored pair reported outcomes for another history's ids](bugs/transaction-ids-repeat-with-wrong-clock.md)
- [Long keys in descending order made a tree too tall, and a rollback then aborted every node](bugs/tree-height.md)
- [A trigger's DDL invalidated a queued action of another pair](bugs/trigger-ddl-voids-action-of-another-pair.md)
- [`setval` and `set_config` in a trigger counted only on the first pair](bugs/trigger-effects-stay-on-their-pair.md)
- [A trigger's writes preceded the foreign key actions of the other pairs](bugs/trigger-precedes-actions-of-other-pairs.md)
- [A hash join crashed in a build without optimization](bugs/two-classes-with-one-name.md)
- [The state that moves with a distributed connection had no bound](bugs/unbounded-portable-state.md)
- [One DELETE of large rows passed both memory limits](bugs/undo-of-large-rows.md)
- [Undoing a deletion silently ended the archive](bugs/undone-deletion-ends-archive.md)
- [A unique index reads an abbreviation in a column by the defaults](bugs/unique-index-ignores-zone-of-session.md)
- [A retired or replaced node was admitted, and then stopped the pair](bugs/unlisted-node-is-admitted.md)
- [After a takeover, the retry of a failed snapshot phase took no locks](bugs/unmirrored-session-flags.md)
- [An unnamed query of all pairs fails behind ALTER TABLE](bugs/unnamed-query-fails-behind-alter-table.md)
- [A shard key or a subquery in a branch that was not taken failed its statement](bugs/unreached-key-fails-statement.md)
- [An unread CTE with an outer column crashed several pairs at once](bugs/unread-cte-in-fragment.md)
- [A GRANT or DDL on another object aborted REPEATABLE READ transactions](bugs/unrelated-ddl-aborts-snapshot-writers.md)
- [Two fault tests were changed for races that nobody had reproduced](bugs/unreplayed-test-races.md)
- [One name in `etcd_endpoints` that did not resolve stopped every start and every command](bugs/unresolved-etcd-endpoint.md)
- [Two nodes with failed disks took turns in a pair, and kept a healthy node of the pool out](bugs/unusable-nodes-take-turns.md)
- [An unused WITH query needed privileges](bugs/unused-with-query-needs-privileges.md)
- [An upgrade closed a connection that was logging in](bugs/upgrade-closes-connections-without-checkpoint.md)
- [A gateway upgrade closed plaintext connections after drain_timeout](bugs/upgrade-closes-slow-handover.md)
- [The upgrade turned a grant for locking into write access](bugs/upgrade-makes-views-writable.md)
- [The upgrade missed constraints with `power`, and names that are reserved now](bugs/upgrade-misses-power-checks-and-reserved-names.md)
- [The upgrade could hand a pair to a pool node of the old release](bugs/upgrade-takes-old-pool-node.md)
- [ON CONFLICT looped for ever, dropped a row, or lost the row that it met](bugs/upsert-conflicts.md)
- [`database create` accepted a pair with a slot, a prepared transaction or no public schema](bugs/used-pair-joins-a-database.md)
- [SUBSTRING FOR a parameter and three catalog queries were refused](bugs/valid-calls-refused.md)
- [VALIDATE CONSTRAINT accepted a foreign key that a moving row violated](bugs/validation-misses-moved-row.md)
- [VALUES had no column limit](bugs/values-without-column-limit.md)
- [After an upgrade, the session of a vanished host kept its locks](bugs/vanished-host-after-gateway-upgrade.md)
- [A lookup through a join view or EXCEPT scanned and locked whole tables](bugs/view-condition-scans.md)
- [A keyless query of a view or under a policy gathered the whole table](bugs/view-gathers-whole-table.md)
- [A view outlived the schema or the index in its literal, and every dump failed](bugs/view-literal-without-dependency.md)
- [In a distributed database, a reader of a view got 40001 beside any open writer](bugs/view-reader-fails-beside-open-writer.md)
- [A cursor with `random()` and a small LIMIT stored a whole hash table](bugs/volatile-cursor-stores-hash-table.md)
- [A sorted cursor with a volatile output took its stable outputs from later settings](bugs/volatile-cursor-uses-later-settings.md)
- [Volatile calls in window keys and group keys ran once for each mention](bugs/volatile-keys.md)
- [Volatile outputs ran for unfetched rows, and not for those that OFFSET skips](bugs/volatile-outputs-of-unfetched-rows.md)
- [An advisory lock of a deferred trigger passed to another connection](bugs/vote-leaves-session-state.md)
- [A commit that has a pair's vote succeeds after that pair's abandonment](bugs/voted-commit-outlasts-abandonment.md)
- [The choice of voters left a pair without a quorum](bugs/voters-leave-no-quorum.md)
- [Without a spare, a healthy primary waited 1.75 s, and could lose its role to a cut-off standby](bugs/wait-without-a-spare.md)
- [A concurrent index build that only waited counted as the cause of silent primaries](bugs/waiting-index-build-counts-as-stall.md)
- [Deadlocks through a session lock or concurrent DDL were never found](bugs/waits-outside-the-wait-graph.md)
- [An untyped default of `lag` and `lead` ignored the value's domain](bugs/window-default-ignores-domain.md)
- [Beside a writing WITH query, a write skipped a row that a function had changed](bugs/write-beside-cte-skips-changed-row.md)
- [Many writers cost a current subscriber its slot](bugs/writers-starve-change-stream.md)
- [Three kinds of statement wrote into an outdated index, which a former primary then took for current](bugs/writes-into-outdated-index.md)
- [The input of a time confused a year with a compact time](bugs/year-read-as-compact-time.md)
- [A zero-based array sorted after the one-based array of its elements](bugs/zero-based-array-sorts-last.md)
- [Three spellings of a stored time with a zone name changed their values](bugs/zone-literal-spellings.md)
- [A stored timestamp literal with a zone name changed its value with the time zone data](bugs/zone-name-in-stored-literal.md)
