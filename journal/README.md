# Journal

Each entry records one design decision: the problem, the options, their numbers and what failed. Its figures describe the code
of that time; [performance.md](../docs/performance.md) has the current ones. Start with the first entry of each group.

## Mirroring and commit

- [What to mirror, and how](mirroring.md)
- [Commit protocol](commit-protocol.md)
- [Where a reply waits for the standby](reply-release.md)
- [Mirroring read replies, or regenerating them](reply-regeneration.md)
- [The session protocol and the gateway](session-protocol.md)
- [Mirroring usage counts](warm-cache.md)

## Failover and recovery

- [Fencing](fencing.md)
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
- [Backup](backup.md)

## Storage, transactions and scheduling

- [Storage layout](storage-layout.md)
- [Row versions, rollback and locks](versions-and-locks.md)
- [Long lock queues](lock-queues.md)
- [Which keys a serializable list query locks, and in which order](key-lists-and-lock-order.md)
- [Undo that old snapshots retain](retained-undo.md)
- [Session workers around one write thread](session-workers.md)
- [What the write thread paid for talking to other threads](write-thread-hand-offs.md)
- [Leaf latches, or optimistic reads](leaf-latches.md)
- [A statement as the unit of execution and restart](commands.md)
- [How a statement waits](suspending-statements.md)
- [Task classes, time-bounded slices and reserve stacks](task-classes.md)
- [The event loop and the disk hand-off](event-loop.md)

## SQL

- [The parser's tree](parser-tree.md)
- [Binder and planner](planner-design.md)
- [Executor design](executor-design.md)
- [Statement and plan caches](plan-cache.md)
- [Value representation](value-representation.md)
- [The catalog is entries of an ordinary tree](catalog-as-rows.md)
- [A statement or cursor that meets its own writes](own-writes-in-a-statement.md)
- [Indexes on functions that change](index-versions.md)
- [Building an index beside writers](concurrent-index.md)
- [Dumps](dumps.md)
- [Enum values](enum-values.md)
- [The search path and cached plans](search-path.md)
- [Migration tools](migration-tools.md)
- [Regular expressions](regular-expressions.md)
- [COPY input that does not fit its table](copy-input.md)

## Operations

- [The fleet directory](fleet-directory.md)
- [An overloaded or restarting gateway](gateway-overload.md)
- [TLS, and who may connect to what](tls.md)
- [Roles and privileges](roles.md)
- [Views of sessions and locks](activity-views.md)
- [The package and the operations guide](packaging.md)

## Speed

- [Baseline](baseline.md)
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

## Testing

- [Simulation](simulation.md)
- [Driver traffic and coverage marks in the simulator](simulated-drivers.md)
- [Testing network faults on real processes](network-faults.md)
- [An independent check of the promises](independent-check.md)
- [Checking isolation against outside tests](isolation-checks.md)
- [PostgreSQL as the oracle, and the plans that it showed to be slow](sql-oracle.md)
- [Assumptions about etcd, the PostgreSQL protocol, fsync and OpenSSL](external-assumptions.md)
- [Fuzzing and sanitizers](fuzzing-and-sanitizers.md)
