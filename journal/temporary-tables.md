# Temporary tables are ordinary tables in a session's schema

A session survives its primary, so its temporary rows must reach the standby. The WAL already does that for tables, with savepoints,
indexes and spilling. Storage in the session's mirrored state would need each of those again. The cost is that temporary writes are logged.

The schema's name contains the session's id and start time. A background task on the primary drops the schemas that have no session, so a
disconnect, a restart and a restore need no separate cleanup.

Sessions share plans. Each session mirrors a Bloom filter of its temporary names, and each plan has one of the names that it resolved
without a temporary schema. A session reuses the plan if the two are disjoint.
