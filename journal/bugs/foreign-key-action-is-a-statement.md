# A foreign key action was no statement of its own

**Found by** two independent testers (models) of routines and access. The 23514 was a known issue.

**How it showed.** A cascade into a partitioned table gave its statement triggers empty transition tables, and fired those of the partitions. One that
had to move a row to another partition got 23514. Triggers of a cascade ran as the deleting role, so an archiving trigger got 42501, and
`pg_trigger_depth()` did not tell them from a direct write.

**Cause.** Each partition has a copy of the key, and each copy ran its own action. Actions used the context of the statement.

**Fix.** Only the key of the partitioned table acts. It scans each partition, and writes through that table's writer, which moves rows. A copy is
still queued, and skipped by its latest definition when its turn comes: `DETACH` does not lock the referenced table, so the plan's list may be outdated.
The action runs as the schema's owner, and each queued event keeps that role. Its `BEFORE` triggers count twice for the depth. A nested context for the
action was tried first, but a distributed database ends the batches of forwarded rows by the nesting depth. A temporary table keeps the
statement's role, because any role can give it a default that would then run as the owner.

**Test.** `tests/sql/scripts/action_statements.18.sql`.
