# Backup

| option | outcome |
|---|---|
| A logical dump in a snapshot | Not built. Only the primary runs statements, a snapshot that lasts for the dump keeps all undo in memory, and a restore rebuilds every index. |
| A checkpoint that is taken for the backup | Not built. It would still hold open transactions, and be as old as the start of the copy. |
| **The last checkpoint and the WAL up to the last published commit** | Chosen. It reuses the exporter and importer of a data copy, and ordinary recovery removes open transactions. |

The node produces the file's bytes, so one checksum chain covers the network and the backup's disk. The command pulls them in
pieces of 4 MiB, one administrative request each, which needs no second client for authentication and TLS. The node prepares
the next piece while one is in transit.

A restore needs no etcd and no pair name. It marks the checkpoint with the end of its WAL, and a node may create a record only
while its log still ends there. A marker file would have needed a removal that is atomic with the first epoch; if it stayed, a
later loss of etcd would restart the pair from one node's log without an operator.

A restored pair starts at the backup's epoch, not at 1. The loop that repeats a write until the record reaches its epoch would then
have overwritten the record of an empty pair that was created at the same moment. It now stops at a record of other data.

## Figures

All processes and the backup file shared one disk, on 32 cores at a load average of 77 to 130. A pair with 1,051 MiB ran 1,000
single-row updates a second, and none failed. One backup took 5.8 s with its verification, and `cluster start --restore` 8.8 s
until three nodes were in sync.

In that run, the mean latency rose from between 8 and 60 ms to 397 ms during the 2 s that held the file's final sync. The command now
starts the write-back of each piece as it arrives. Three more backups took 6.5, 6.8 and 9.5 s. The gain is unmeasured: in two of
those runs the machine could not sustain the rate even before the backup began.
