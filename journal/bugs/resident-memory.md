# Memory that no limit counted took a node past its documented size

**Found by** independent testers of the limits and of histories (models).

**How it showed.** Each of these took a node over 2 GB above `buffer_pool` and `total_memory_limit`, or refused everybody's
statements.

| trigger | cause | fix |
|---|---|---|
| 4,000 sessions read 1 MB at once; or 1,200 idle ones keep a reply of 250 KB, and small updates fail | A reply was checked only above 512 KiB | It is checked every 16 KiB, and leaves half of the reserve to small transactions |
| A row of 150 copies of a 30 MB value | It was encoded whole before any check | The encoders stop at 256 MiB with 54000 |
| Settings of 60 MB in each session | Not counted | Counted, and checked from 256 KiB |
| A script whose comment ends in CR, or of `a.a.a` or `(),()` | The estimate of tokens disagreed with the parser | It follows the parser, also for continued escape strings |
| 9,000 references to a table of 1,600 columns | Plans are not counted | The columns of FROM items count against `statement_memory_limit`; the bound below covers the rest |
| Rolled-back deletes of 200 MB, 17 times | jemalloc kept the freed memory for a minute, and did not reuse it | The bound below |

**The bound.** Counting these would leave the next one. So a thread samples the resident size, which is what the kernel
kills by. From 1 GiB above the two options it purges the allocator. If that is not enough, a consumer may be only as large as
what remains up to 1.5 GiB, so the largest fails first, and those up to 1 MiB never do. The scheduler adds up jemalloc's
counters of each thread for each task, so the size of a statement needs no estimate. It fails where it checks for a cancel.

A shorter decay time would also return freed memory, but costs page faults for every large value on a node that has room.

**Wrong guesses.** The bound passed the original case of wide tables, and a test with a longer `UNION ALL` then reached
3,524 MiB: neither binding a FROM item nor building a join graph checked for interrupts. Checks alone were not enough, since
one graph of 15 million columns is one step; hence the estimate. The login task lives forever and allocates what others
free, so it looked like the largest consumer; the engine's own reads are exempt.

**What it does not do.** [Many small statements](small-statements-exceed-resident-bound.md) passed this bound at first. A follower can only purge, since it must hold what the primary held.
A step that checks no interrupt, such as libpg_query's parse, is bounded only by its estimate. A large plan that stays in
the cache keeps the node near the bound. Sanitizer builds have no bound. The tests read the peak resident size; they set no
cgroup limit.

**Cost.** Two reads of thread-local counters for each switch of tasks, and one load for each check of interrupts. The effect on
the booking mix was not measured.

**Tests.** `test_resident_memory.py` and `LargeScriptTest`.
