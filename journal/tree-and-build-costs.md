# Tree descents, the allocator and link-time optimization

The booking mix saturated the primary's engine thread at about 33 us per statement. Tree descents
were 11% of its profile and glibc's allocator about 8%. Separately, a standby noticed the SIGKILL of
a 1.5 GB primary only after 254 ms of silence.

## Throughput

`bench/saturate` with 1,000 services, 256 clients and 6 s runs, on an idle machine with 32 vCPUs. The
variants alternated, and no transaction failed. Single runs vary by about 10%.

| Variant | Thousand statements/s | Change of the median |
| --- | --- | --- |
| Before | 31.5, 32.6, 30.0 | |
| Tree changes | 30.1, 34.7, 36.2 | +10%; the ranges overlap |
| Tree changes and link-time optimization | 35.5, 32.8, 28.7 | -5% against the tree changes |
| Tree changes and jemalloc (preloaded) | 34.2, 41.3, 39.3 | +13% against the tree changes; higher in each round |

A first comparison at a load average of 50 was useless: one binary took 69 to 145 us per statement.

## Tree changes

Annotated profiles put 77% of `search_key` on slot reads. Only the first 136 slots of a node were
prefetched, and an inner node has about 400. The search now reads seven slots per step, so that their
misses overlap. A scan prefetches the first cells of a leaf, and one cache line of the next leaf per
entry. The changes were measured only together, but `storage_benchmark` separates them roughly
(busy machine, ns per operation):

| Operation | Before | After |
| --- | --- | --- |
| Uniform read | 1755, 1996, 1567 | 1887, 1508, 1386 |
| Skewed read | 967, 741, 822 | 767, 802, 835 |
| Scan of 250 rows | 8068, 6300, 6183 | 6652, 5151, 6023 |

A descent still has four dependent misses per level: slots, the cell with the child's id, the page
map and the child's header. The cell and the map are 18% of `extend_path` each. Storing child ids or
frame indexes in the slots would remove them, but changes the page format, and was not tried.

## jemalloc with huge pages

Linux frees a process's memory before it closes its sockets. Time from SIGKILL to the end of a TCP
stream, after an uncommitted update of 8 million rows:

| Allocator | Resident GiB | Of which in 4 KiB pages | Milliseconds |
| --- | --- | --- | --- |
| glibc | 1.4, 1.2, 1.3 | 0.9, 0.9, 1.0 | 170, 302, 353 |
| jemalloc, `thp:always` | 1.2, 1.2, 0.9 | under 0.03 | 13, 13, 11 |

This needs `transparent_hugepage/enabled` set to `madvise` or `always`. jemalloc's decay time
replaces the `mallopt` calls of [long-steps.md](long-steps.md); the stalls listed there were not
measured again. The update itself took 11.6 to 13.5 s, against 9.9 to 13.6 s with glibc.

## Link-time optimization

See [profile-guided-build.md](profile-guided-build.md).
