# The archive

## Problem

A pair mirrors a mistaken DELETE at once, and a backup is hours old. An archive must restore any moment exactly, lose at most 2 s when every
node is destroyed, never hold a refused commit, and never delay one. None of the alternatives below was built or timed.

## Decisions

**It holds settled entries, not WAL segments.** A segment may end with frames that a takeover truncates or voids. `CommittedLogReader` returns an entry only once
no epoch can change it, so all nodes would write the same entries for a range of LSNs.

**Nobody is elected to write.** An object is named by its first LSN and created only if absent, and the loser of a race continues from the winner's end. The spare
writes at once, the standby after a lag of 0.75 s, and the primary after 1.25 s. A writer named in the pair's record would need a failure detector for
"cannot reach the archive", and fencing as well.

**The archiver is a client of its own node.** It has two threads, and asks for log pieces and backups at the peer address, as `holdfast backup` does. That costs one more copy
of the bytes. In exchange it shares no memory with the write thread, and a hung store blocks nothing else.

**A restore builds a backup file.** It is the base's records, the later entries and a new trailer, so the existing restore and recovery do the rest. They already void the
commits that an epoch start did not publish.

**An archived pair publishes a timestamp every second.** Otherwise the archive of an idle pair looks like one that has stopped, and a restore would have to
guess whether it has every commit up to its target. The price is one small object a second. `promote` also counts these heartbeats among the commits that may be lost.

**A gap starts a new chain.** WAL that is kept without limit would turn an outage of the archive into one of the pair. Only the primary gives a chain up, 3 s after it has found its
own WAL too short, so a node with more WAL can still continue it.

**A base is stored in parts of about 8 MiB.** Its name is its published LSN, which is known only at its end, whereas S3's multipart upload needs the name first.
With parts, every object fits in memory, and a store has just four operations. The first version streamed one file per base, and worked only for directories.

**The record names the files with the secrets.** Arbiters and etcd hold copies of the record, so it cannot have the key. Options of the nodes would need a restart.
The endpoint is in the file too, so no change of the record can send data to another server.

**A restore point is an annotation outside any transaction.** It names the end of the previous frame. Naming its own frame would be wrong, because
`SELECT pg_create_restore_point('x'); DROP TABLE t` can put the commit into that frame. A point that committed with its transaction would have the same fault.
The call is in the statement's effect log, so a restart after a takeover does not repeat it. The archiver stores each point as a small object before the log
object that has it, so a search by name reads no log. PostgreSQL stops at the first point of a name after the base that the operator chose. Here the restore
chooses the base, so a repeated name is an error that lists the LSNs.

**A fleet restores in two commands.** `pair create --from-archive` would make a node download for hours on behalf of a command that has returned.
`archive restore` shows its progress and its errors, and `pair create` then treats the node as after a backup.

Objects do not name their predecessor's hash. Each has its timeline and both its positions, with their epochs, and a node refuses to continue from a position that its log lacks.

[SeaweedFS 4.16](https://github.com/seaweedfs/seaweedfs/issues/8800) refused a second conditional write, but accepted concurrent ones. `archive enable` therefore probes with four at once.

## What failed

A standby looked for the archive's end only once it lagged. One that took over within 0.75 s of `archive enable` took the archive for empty, and started a second chain inside the first.
Targets in that object were then refused, because its chain had no base. `test_restores_are_exact_prefixes_across_takeovers` found it. A node now looks before it starts a chain.
A dead primary's request can still arrive late, so the planner also skips such an object.

## Measurements

One run of an unoptimized (`-O1`) build with a directory, on a shared machine at a load average of 35 to 50, with 60,000 statements/s offered for 40 s. The machine
sustained that rate for only part of the time, so latencies with and without the archive cannot be compared.

| | |
|---|---|
| Highest `archive_lag_seconds` of the primary | 0.94 s |
| Log objects for 120,000 bookings, which are 30 s at the peak | 18 MiB |
| Their replay, together with the base's own WAL | 2.6 s |
| `cluster start --from-archive`, until the pair was in sync | 9.7 s |

Those figures precede the division of bases into parts. Afterwards, restores to 100 random times across five takeovers and refused commits each had exactly the expected commits
(`test_refused_commits_are_never_restored` in the full fault suite, one run).
