# A switchover of sites, or an orderly stop, left the last commits out of the archive

**Found by** an independent tester (a model).

**How it showed.** After `site switchover` under load, a restore exited with 0 and had 63 of 94 acknowledged rows.

**Cause.** The archiver stopped as soon as the pair was a replica, and its WAL was released. `cluster stop` did not wait for it.

**Fix.** A former source archives up to its last commit, and writes no base. `cluster stop` waits after the gateways have stopped, unless the lag is 3 s or more.

**Second fix.** In a fleet, nobody waited. A node cannot wait while it is a member, because the others would take it for a silent one. So it first closes all its connections, then opens its WAL again,
and continues the archive up to its last published commit. Every node does that, because none knows whether another will remain. Its WAL may lack the record of that publication, so it passes the LSN from memory.
The first version archived only on the spare: a member that has exited reports no record.
An independent tester (a model) showed the same loss after `pair delete`. Its nodes now do the same, and the command waits for them. `archive disable` waits for the archiver.
A tester of the fix (a model) saw a spare log that the archive was not in its log: its unwritten frames were gone when it reopened the WAL. It now stops at the end of that WAL. `RemainingLogTest` builds that state.

**Cost.** `cluster stop` of an archived cluster waits for a step of the archiver. A node exits up to 5 s later if the archive does not answer.

**Test.** `test_former_source_archives_its_last_commits_and_no_later_one`, `test_orderly_stop_archives_the_last_commit`, `test_nodes_that_stop_at_once_archive_the_last_commit`, `test_command_that_ends_the_archive_keeps_the_last_commit`.
