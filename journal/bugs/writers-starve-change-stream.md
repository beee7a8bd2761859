# Many writers cost a current subscriber its slot

**Found by** a benchmark, as lag. The loss was reproduced with 64 bulk writers, `pg_recvlogical` and a limit of 128MB, within 3 s.

**Cause.** A sender is one task among the writers, and its mirrored replies wait for the stream like theirs. It got one share, and had to read what all of them wrote.
Also, a stream that read less than 4 MiB in each step offered the slot a new restart point only every 2 s.

**Fix.** While the unread WAL exceeds a quarter of `max_slot_wal_keep_size` and has grown by 32 MiB, each step of the sender holds back bulk writers and new transactions for 0.1 s. One wait lasts at most 1 s, and no commit waits.
A subscriber that reads nothing causes no step, and one that catches up after an absence causes no wait, because its lag shrinks. Each 4 MiB of WAL get a restart point.

[Larger steps and another task class](../logical-replication.md#overload-second-attempt) had only raised the share. The gateway cannot tell whether the subscriber or the pair is the slower one, because each reply fills the socket.

**Cost.** Beyond that lag, a subscriber that is slower than the writers slows them: by a tenth at 1 MiB/s, and to its own rate from 10 MiB/s on. These figures follow from the rule, and were not measured.

**Tests.** `tests/logical/test_slot_overload.py`.
