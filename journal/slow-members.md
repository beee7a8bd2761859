# Slow members

## Problem

Only silence and a 2 s disk stall removed a member. A standby that was paused 95% of the time (median statement 110 ms), or a disk
at 20 IOPS (p99 1.9 s), stayed in the pair beside a healthy spare.

## Whom to blame

| option | outcome |
|---|---|
| Shorter timeouts | Not built. One late answer would change roles. |
| The primary times its standby's acknowledgements | Not built. A slow primary would blame its standby, and large frames delay acknowledgements on a healthy link. |
| Each node reports its own late ticks | Not built. It misses a slow link, and takes a long statement for a pause. |
| **Each node reports its syncs and its round trips to both others** | Chosen. A slow node is on two slow sides of the triangle, and the third side shows what a replacement gains. |

The round trips ride on the statuses, so there are no new messages. An echo names the first status since the previous echo, because
a paused node has always just received its last one. The current pair is judged by a latency that it reached in most intervals,
and the next one by a latency that it rarely exceeded. So a shared disk that slows all nodes changes nothing. The window needs
2.5 s of evidence, which leaves a single stall to `disk_timeout`.

The first version timed a sync from the last appended frame instead of from its request. Under load it never saw a slow disk, and
12 of 40 seeds of the `lasting` scenario failed.
In 3 of 500 later seeds, pauses of about 200 ms kept in phase with the statuses. The node received one just before each pause, and
the pause counted as hold time. The hold time is now capped at about the status interval. In 1 of the next 800, round trips of
400 ms left every second interval without a sample, so a sample now counts for the intervals that it spans.

## Resignations

With a one-way cut from the standby to the primary, the spare became the standby. Being on a spare host, it resigned to the old
standby, whose status page looked fine. The primary evicted it, could admit nobody, and stopped commits for 1.2 s of every 2.
The node that resigns cannot know whom the primary can admit, so a resignation is now a request that names its successors, and the
primary decides. For the same reason a backoff only prevents voluntary changes: a slow standby is better than none.
