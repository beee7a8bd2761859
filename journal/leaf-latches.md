# Leaf latches, or optimistic reads

## Problem

A worker takes a shared latch on each leaf that it reads. That writes a cache line which the other workers and the write thread
use too, and it makes the write thread wait for a reader. With a few very busy rows, either could limit a pair.

## Options

| design | commit |
|---|---|
| A reader notes the leaf's version, reads and copies, and repeats that if the version has changed. The write thread makes the version odd during a change. | Added by 0ed1ea0 |
| Leaf latches (chosen) | Restored by 20cce35 |

Both keep each worker's own structure latch, which excludes splits and evictions.

## Measurements

The runs alternated, on 18 cores of a machine with a load average of 26 to 54, so differences under about 10% mean nothing.

`reader_benchmark` has six readers and one writer. Each starts an operation every 5 µs, on row N of a million with a probability
proportional to 1 / N. Times are in ns, without the slowest 1%.

| busy rows | rows a read | latched read | optimistic read | write beside latches | write beside optimistic reads |
|---|---|---|---|---|---|
| Scattered | 1 | 581, 602, 600 | 576, 604, 592 | 588, 659, 579 | 674, 663, 652 |
| Scattered | 50 | 851, 960, 884 | 925, 1051, 873 | 615, 625, 577 | 673, 698, 670 |
| Adjacent | 1 | 460, 492, 507 | 441, 465, 449 | 485, 530, 577 | 554, 552, 554 |
| Adjacent | 50 | 779, 737, 738 | 659, 656, 728 | 575, 542, 506 | 602, 541, 581 |

Two readers showed no difference either. A cluster with six workers then served 96 pgbench clients: 80% point reads, 15% reads of 100
rows and 5% updates, on adjacent rows with a Zipf exponent of 1.1. No transaction failed.

| | latches | optimistic |
|---|---|---|
| Thousand statements/s | 23.9, 23.0, 22.2 | 27.1, 21.8, 22.1 |
| Share of the workers' samples in descents and leaves, % | 7.0, 7.9, 8.0 | 7.9, 7.6, 7.7 |
| Samples of any thread in a wait for any latch | 2, 0, 1 | 1, 1, 0 |

## Decision

Optimistic reads saved 10 to 120 ns on a leaf that gets a third of all accesses, which is about 1% of the shortest statement, and
nothing otherwise. The guess that the write thread would gain was wrong. A likely reason is that it must take the version's cache line
and the row's from the readers in either design.

They also have costs. Every visitor of a leaf must tolerate torn bytes and be repeatable, the pool needs padding for wild offsets,
and the reads are data races in C++, so ThreadSanitizer could no longer check the trees.

The benchmark omits preemptions, and so the stall of the write thread behind a reader that has lost its core. The structure latch
has that stall in both designs.
