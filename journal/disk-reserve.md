# A reserve of disk space

One INSERT of 1 GB filled three disks of 300 MB. Every node exited on ENOSPC, and none could restart,
because startup zero-fills a new WAL segment.

ENOSPC itself cannot become an SQL error: it occurs in a background write, long after the change was
made in memory and mirrored. So writes must be refused ahead of it, and only the primary can refuse.

| question | options | choice |
|---|---|---|
| What is compared with the reserve? | `statvfs` alone misses the dirty pages, which may be a whole buffer pool, and the writes since the last call | Both are subtracted, for each written row |
| How does freed space count? | Counting the data file's free blocks needs no system call. But a copied file is sparse, so its free blocks may have no space, and the WAL cannot use them anyway. Truncation needs pages to be moved. | Punch holes, but only when space is low, because a write into a hole allocates again |
| What stops a rollback from filling the reserve? | Reserving its cost for each transaction would halve the usable space: pages are copied on write, and a rollback may touch them all | Undone versions are invisible at once, so the cleanup can wait for a checkpoint after each 256 pages |
| One member is full, and the spare is not | Refusing writes would be worse than before, when that node exited and was replaced | It resigns at twice the reserve, before any refusal |
| Restart on a full disk | A ballast file costs space on every node | Startup removes spare segments first, and skips the zero fill |

The estimate counts every dirty page as new space, although most go to reused blocks. So writes can
fail briefly near the limit, until the next checkpoint. A spare's space refuses nothing.
