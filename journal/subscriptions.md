# Logical replication in

## Problem

A database must move in from PostgreSQL with seconds of downtime. Each remote commit must be applied exactly once, through takeovers and refused commits.
None of the alternatives below was built or timed.

## Decisions

**A worker is a client of its own node.** It has a thread, a blocking libpq connection and an ordinary session, and sends pipelines of prepared statements. Constraints, defaults,
partitions, privileges and locks are thus those of SQL. Applying rows on the write thread would avoid the binding of parameters, but would be a second write path, on the scarcest thread.

**The progress is a compare-and-set in the applying transaction.** The workers of an old and a new primary may overlap, and at most one of them commits a change. No lease is needed.

**Only a stored position is confirmed.** So a slot that is ahead of the stored position proves a gap, as after a restore, and the worker refuses it. PostgreSQL continues silently there.

**The stream pauses during a copy.** All waiting tables are copied at one exported snapshot, and the stream later skips their earlier commits. PostgreSQL gives each table its own slot and
catch-up, which keeps the other tables current, but has more states to resume after a takeover.

**Remote transactions share a local one until an error.** The next attempt applies them singly, so that the error names the position for `SKIP`.

**Only an administrator subscribes, and the schema's owner applies.** A connection string makes the node connect anywhere and read its own files. The owner's defaults and triggers must not run
with an administrator's privileges.

## Measurements

`bench/change-feed in` ran once, on 32 cores with a load average of about 65. The equal catch-up times suggest that the publisher was the limit.

| Subscriber | Holdfast | PostgreSQL 18 |
|---|---|---|
| Copy of 800,000 rows, s | 1.61 | 1.97 |
| Catch-up after 3,856, 3,219 and 6,337 commits, s | 1.48, 0.86, 2.01 | 1.49, 0.93, 2.00 |

## Bugs that tests found

- `DROP SUBSCRIPTION` on a restored pair dropped the slot of the original pair. A restore now also sets `slot_name = NONE`.
- A `CREATE SUBSCRIPTION` that restarted after a takeover adopted a slot whose creation the publisher had not finished.
