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

## At the peak, with a replica and a change feed

`bench/recovery --services 1000 --duration-s 10 --replica-directory /dev/shm` alternated with the same command without features, on an otherwise idle machine with 32 cores.
The build was commit f0c2dd30, by GCC without a profile. The source and its clients had 28 cores, and the replica 4, without a delay on its link. Every peak run served 57,400 of the
60,000 statements/s offered. No run had an abort, a refusal, an error or a change of the primary.

| | None | Archive, replica and feed | Ratio of medians |
|---|---|---|---|
| p50 at the peak, ms | 0.30, 0.32, 0.31 | 0.38, 0.34, 0.33 | 1.10 |
| p99 at the peak, ms | 1.51, 2.13, 1.42 | 2.93, 1.78, 1.70 | 1.17 |
| Saturation for 5 s with 1,024 sessions, thousand statements/s | 271, 251, 275 | 229, 247, 255 | 0.91 |
| Feed lag at the peak: p99; maximum, ms | | 31, 13, 13; 63, 58, 103 | |
| Maximum feed lag at saturation, ms | | 176, 210, 183 | |
| Highest lag of the archive at the peak, s | | 0.89, 1.00, 1.01 | |
| Commits lost when every node was then killed, s | | 0.34, 0.50, 0.45 | |
| Replay of 185,000 to 195,000 bookings, times the peak | | 13.1, 15.6, 14.5 | |
| Whole restore, s | | 11.8, 10.0, 10.5 | |

**The p99 misses the limit of 10%**, although the ranges overlap. The features were not measured separately, and PostgreSQL's replay was not measured.

In a profile at 0.4 of the peak, `CommittedLogReader::follow_transactions` had 1% of the write thread's time. Iterating over ordered maps had 14 ms in 6 s. If all of that is the
computation of the feed's restart point, each takes 0.5 ms while every request waits. Its interval went from 200 ms to 2 s in f6158966. The effect on the p99 is unmeasured.
