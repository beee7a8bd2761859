# Finding and repairing damaged data

## Cold pages

Pages were verified only when read. A standby could thus keep a damaged cold page until it took over,
which is the moment at which no second member has a copy.

| option | outcome |
|---|---|
| Run the checkpoint exporter and discard its chunks | Not built. It pins the checkpoint for the whole pass, so no block is reused meanwhile: 36 minutes for 17 GiB at 8 MiB/s. |
| Read every page through the buffer pool | Not built. It displaces the hot set, and skips the stored version of a resident page. |
| Walk the live page map without a pin, and ignore a page that moved during its read | Chosen. The manifest and the map pages were first pinned, [which was a bug](bugs/large-undo-in-checkpoints.md). |

A failure of the verification is recorded, not thrown. Throwing it would stop a primary without a
standby for a page that no statement needs. The node gives up its role once the pair is in sync.

Repair copies the whole data file. Nodes have different page layouts, so a single page cannot be
fetched; a repair by key range is untried.

## The only member

Test: without a spare, kill the primary, kill the new primary, delete its newest WAL segment, and
restart both. The only member exited, because recovery required its own log to reach the start
position. Nothing was lost, but the pair stayed unavailable although the former primary had every
acknowledged commit.

Accepting a peer whose log contains the start position would rarely help: a killed primary has not
synced the last frames that it sent. Less is needed. Nothing commits without a standby, so a log that
ends in the start position's epoch, at or after the published LSN, has every acknowledged commit. The
next epoch voids all later commit records, whichever of them the log holds.

The published LSN could name a frame with only volatile records, which no WAL keeps, so an intact peer
could fail that test. The flush marker and the acknowledgement now name the last synced WAL entry.

The relaxed rule first lost acknowledged commits when etcd served an old record. A repair from a
shorter log abandons the old record's start position. If the member later restarted and read that
record, its own log no longer qualified, but that of a spare from before the repair did, and the member
truncated its log to follow the spare. The compare-and-swap guards promotion, but not truncation. The
only member now waits while its log ends in a later epoch than the record; any commit that the record
does not cover is in such a log, or in one that contains the record's start position. The random faults
never take the only member's disk, so `only_member_test.cpp` scripts these schedules.

## Repair of the only member from more nodes

Two tests hung for their whole timeout although the data existed:

- The former standby had every commit, but uncommitted writes had recycled the WAL that it needed. Its
  data copy failed at the member's damaged page, forever, and the member waited for a standby before
  giving up its role. It now gives up its sessions when no node can follow it and one can repair it. A
  failed copy or backup also records the damage, instead of leaving it to the next verification pass.
- A statement had read the damaged page, and the only other node lacked one commit. The member exited
  with that commit in an intact WAL. It now reopens its log without the state, the other node follows
  it, and the member then copies from that node. The copy replaces the last other WAL with those
  commits, so it waits until the source has synced them.

Failing only the statement with XX001 was not built: the read fails in the buffer pool's own task, and
recovery, purge and rollback may need the same page. recovery-model.md has the model check.

## Stalls of the data file

Reads and writes of the data file were already timed, and the new tests for them passed at once. A
stalled sync was not: checkpoints never committed and the WAL grew without bound. It had been left out
because a large checkpoint's sync is slow on a healthy disk. Its timing now starts after 1 s per 16 MB
written since the previous sync. Directory operations are timed too.

## Restarts filled the disk

Over 200 takeovers by SIGKILL, the largest data directory in each quarter was 304, 576, 832 and 1,104
MiB. Each restart closes a preallocated 16 MiB segment, of which retention counts only the records.
It also reset the checkpoint timer, so a node that restarted every few seconds took no checkpoint.
Startup now shortens the closed segment, and the first checkpoint is due at once. With both changes
the sizes are 32, 33, 33 and 33 MiB; they were not measured separately.

## A mistake in the tests

The first corruption tests waited for "installed the data copy" anywhere in the node's log. Every
follower logs that when the cluster is created, so the tests went on before the damage was detected,
and three of them failed when a later detection changed the roles. They now read only the output after
the fault.

## Results of the disk fault and repeated takeover tests

The figures are from one or two runs on a 32-core machine, at a load average of 90 to 130. Memory was measured with glibc's
allocator; the program uses jemalloc on huge pages, so its resident size differs.

| case | result |
|---|---|
| A member's reads or syncs stall | It is replaced; the longest statement takes 2.0 to 2.1 s |
| A node's disk returns errors | It exits; the longest statement takes under 0.3 s |
| A page, the superblocks or a WAL segment is damaged, or a file is truncated or missing, on a running or stopped node | Repaired from a peer, with every acknowledged commit |
| The primary dies part-way through UPDATE, COPY, CREATE INDEX, a rollback, FETCH, a pipeline or a multi-statement query on 24 MiB, or around a deadlock | The complete result is unchanged |
| 190 MiB of updates while the spare is absent, with `wal_retention_size` 16MB | The members keep 48 to 64 MiB of WAL files |
| A member of a pair without a spare restarts with 48 MiB of data, or with an empty disk | In sync 0.3 to 0.6 s after the kill; no commit is refused |
| 200 takeovers by SIGKILL, with one transaction open throughout | Per node, 34 MiB of memory and 32 to 33 MiB of files in every quarter |
| 200 takeovers by SIGSTOP, so that no process restarts | 39 MiB of memory in the first quarter and 41 MiB in the last; 34 to 39 MiB of files |
| Takeover with data of three times the buffer pool and a hot set that is only read | Hit ratio 96.3 to 96.5% before, and 96.1 to 96.4% in the first 3,000 lookups after |
