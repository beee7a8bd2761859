# Sorted index writes, and the remaining cliffs

The worst ratios of `bench/compare` were a bulk DELETE (0.12), `pg_dump` (0.15), GIN builds and searches (from 0.28) and a self-join (0.43).

All times below are **single runs** of a clang build at a load average of 25 to 35 on 32 cores, before (08d34a78) and after (f6286782) all changes together.
The builds did not alternate, so only the large differences are established. Queries below 1 s are medians of three.

| ms | before | after | PostgreSQL 18 |
|---|---|---|---|
| `pg_dump -s` of 2,000 tables | 8,387 | 1,008 | 991 |
| Names of those tables | 93 | 49 | 42, 45 |
| A rare word among 200,000 documents | 10.8 | 5.4 | 4.1, 3.0 |
| A frequent and a rare word | 18.0 | 3.6 | 7.2, 5.6 |
| A ranked search | 260 | 192 | 88, 126 |
| A trigram index on them | 3,297 | 1,960 | 1,053 |
| DELETE of 500,000 rows with three indexes | 3,797 | 3,171 | 211, without its commit |
| Self-join of a million rows | 1,278 | 1,212, 1,609 | 453, 713 |

## Catalogs

I expected the generation of whole catalog tables to be the cost of `pg_dump`. But one query took 5 s, nearly all of it generating `pg_class`. A lookup of the OID 0
excludes no relation, yet was charged like any other, so the table was generated again and again. Lookups are now also charged for their rows.

A large catalog scan also overflowed its write list, and then ran again on the write thread. Tables that describe only definitions now stay on the worker.

## Text search

Of a search for a frequent and a rare word, 84% was the test of the cached plan's assumptions, which called `to_tsquery` for each of 2,048 sampled rows. Constant calls are now
evaluated once. Omitting that test was rejected: the plan for a rare word would also serve `ORDER BY id LIMIT 10` with a frequent one.

## Index builds

| change | reason |
|---|---|
| A GIN build hashes its tokens, sorts the distinct ones, and orders their occurrences by a counting sort | Rows arrive in key order. An entry takes 12 bytes instead of about 45 |
| Other builds merge runs from a temporary file | A second batch in memory could not append, and wrote a record for each entry. That is the suspected cause of a growth of 16x from 1 to 10 million rows, which was not measured again |

## DELETE

A DELETE now collects index entries from its 1,024th row on, and erases them in key order. Ascending keys bypass the undo index's hash table, repeated prefetches and the
search of the lock index. Prefetching descents fell from 10% of the profile to under 1%, but the time only by a sixth, where I had expected a half. The profile is now flat.

[Earlier](bulk-operations.md#the-undo-index) this was rejected for its deadlocks: a row is locked long before its index entries. Scans have since come to lock contended rows first. Tables that a foreign
key references, or that have triggers or exclusion constraints, keep the old order. A serializable transaction that locks only an index entry, and later its row, can still deadlock with the DELETE.

A ratio of 0.5 allows about 0.85 µs a row for four tombstones, four undo records and a lock. That probably needs index entries to be erased after the commit, and so a check of the row in every index-only scan.

## Tried without a clear gain, and not merged

| option | before | after |
|---|---|---|
| Parts of a quarter of the size while other sessions write: mean latency of small transactions beside a bulk UPDATE | 568, 107 ms | 399, 106 ms |
| Partition a hash join early if its inner table cannot fit | 1,115 ms | 993 ms |
| Remove a constant function in FROM from the join, to allow a parallel ranked search | 214 ms | 232 ms |

Those latencies are a hundred times a part's duration, so something else dominates them. The machine was also running tests, and the cause was not traced.

The only run of `bench/compare` (`--scale 0.2`, on the busy machine) **included these three**. It gave GIN builds 0.63 to 0.89, searches 0.82 to 4.8, `pg_dump` of 400 tables 0.46, self-joins
1.35 and 0.76, and DELETEs 0.17 to 0.34. From 200,000 to 2 million rows, CREATE INDEX grew 9.9 times, unique groups 10.5 times and the self-join 15.9 times.
