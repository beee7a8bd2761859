# Page faults of a growing heap

## Problem

A trace of the primary's system calls showed gaps of 7 to 9 ms between two calls of the engine thread,
about ten a second, and more while 40,000 sessions connected. Their rate matched the growth of the
heap: one for each 2 MiB. A test program confirmed it: the first access to a huge page takes 7.0 to
8.3 ms in this virtual machine, presumably because the host maps it 4 KiB at a time. Huge pages cannot
be given up, because they shorten cache misses and the exit of a killed process.

## Options

Only the last was built.

| option | problem |
|---|---|
| Touch a fixed amount at startup | The amount depends on the load, and 192 nodes on one machine would each hold it |
| A thread that allocates, touches and frees | It takes the warm extents first, and the engine gets the fresh ones meanwhile |
| Follow jemalloc's commit hook, and populate ahead of it | The address of the next chunk is unknown, so each new chunk still stalls |
| **Limit jemalloc's chunks to 8 MiB, and hand out prefaulted ones** | Up to 24 MiB for each process whose heap has passed about 32 MiB |

## Result

Alternating runs on a machine with a load average of 60 to 100.

| measurement | without | with |
|---|---|---|
| A program that allocates 190 MiB in 64 KiB steps: steps over 1 ms | 17, 29, 48 | 3, 1, 3 |
| 40,000 new sessions, 10,000 statements/s offered, 700 ms think time, 4 s: lookup p99, ms | 7.9, 1.4, 9.2 | 1.0, 2.1, 2.1 |
| The same, all statements | 7.6, 1.8, 8.7 | 1.5, 2.8, 3.5 |

The second run without the reserve had no such stalls; it may have received memory that the host had
already mapped. The cause of the remaining steps over 1 ms was not found.

An allocation above 8 MiB, and memory that jemalloc has returned after a minute without use, still
fault on the thread that touches them.
