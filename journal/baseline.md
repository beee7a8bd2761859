# Baseline

The tag `baseline` is commit `ffb2d06fe829270bb7504bddd582845d424e49bb`: the first verified one on
which the booking workload runs from pgbench through a killed primary, its rejoin, a paused primary
and a killed standby. Nothing in it was tuned across layers. Later versions are measured against it.

## pgbench at saturation

An otherwise idle virtual machine with 32 AMD EPYC cores; all servers of one system on 8 cores (for
Holdfast: three nodes, three gateways and etcd), pgbench on the others. 2,000 services, scale 100,
10 s a run, three runs alternating between the systems. Holdfast had 256 clients and PostgreSQL 18.6,
with a synchronous standby, had 32; neither count was swept.

    DURATION_S=10 bench/saturate holdfast build/holdfast 256 booking:prepared booking:simple \
        tpcb-like:prepared select-only:prepared

| statements/s, in run order | Holdfast | PostgreSQL | ratio of medians |
|---|---|---|---|
| booking mix, prepared | 32,391 / 37,907 / 28,380 | 36,602 / 41,104 / 39,975 | 0.81 |
| booking mix, simple | 30,222 / 40,034 / 31,170 | 27,711 / 32,821 / 29,060 | 1.07 |
| TPC-B-like, prepared | 45,117 / 47,089 / 42,483 | 49,974 / 56,406 / 55,030 | 0.82 |
| select-only, prepared | 96,741 / 95,698 / 92,978 | 109,894 / 118,781 / 124,255 | 0.81 |

No Holdfast transaction failed, and PostgreSQL failed 9 to 15 bookings a run with serialization
errors. `check.sql` found no violation on either.

The guess before measuring was 150,000 statements/s, from the SQL layer's own benchmark, in which a
point SELECT takes about 1 µs. That benchmark runs one statement in a loop with a hot CPU cache.

## First tuning

The booking mix at 89bc749 against `baseline`, as above with 8 s runs: 36,549 / 37,019 / 41,102 against 32,170 / 33,666 /
31,612 statements/s, or 1.15 times. The engine thread is saturated at about 27 µs a statement, of which an eighth was kernel
time before tuning, and no symbol had more than 7%. Local changes ([row-costs.md](row-costs.md),
[request-costs.md](request-costs.md), [tree-and-build-costs.md](tree-and-build-costs.md)) will not give the factor of five
that is missing; fewer dependent cache misses and moving protocol work off the engine thread might.

One earlier comparison found no gain from a preloaded jemalloc (27,586 / 28,172 / 28,011 against 29,407 / 27,534 / 25,876),
and a later one found 13%. It stays because a killed process closes its sockets sooner.
