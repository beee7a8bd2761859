# Telling a stalled disk from a busy one

A healthy primary exited with "the disk has not answered": in 3 of 3 rolling restarts at 28,000
statements/s, and twice with a warm cache in overload. The measure was the age of the oldest operation,
from its call until its task ran again. Reading the code gave four ways to reach 2 s on a disk that
answers. Which of them caused the two warm exits is unknown, because those runs left no trace of it.

| cause | fix |
|---|---|
| The task of a completed operation waited behind all ready requests | [Task classes](task-classes.md) |
| A cold pool has up to 128 loads in progress, which queue for 32 threads and for the device | The time counts from the last completion in the same queue |
| The sync of a checkpoint waited for the file system's journal while commits went on | Any completed sync is progress for it |
| The WAL's own timer covered a whole segment switch, which waits for about eight operations of another task | Only single operations are timed |

Counting any completion as progress was rejected: the existing tests stall only the reads of the data
file while the WAL works, and statements then wait forever. So reads and writes have a queue for each
file. One operation that hangs among completing ones counts with a third of its age.

The cold pool of the rolling restart has [its own fix](warm-cache.md#readiness).

## Why `disk_timeout` stays at 2 s

It is within the bound of 3 s, and a primary that exceeds it exits. On a busy host, one commit in 30 minutes took 1.5 s without any fault (heartbeats.md), so 1 s might have ended a healthy node.
