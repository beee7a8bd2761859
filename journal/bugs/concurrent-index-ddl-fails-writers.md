# A concurrent index build or drop failed writers across pairs with 40P01

**Found by** one run of `test_index_builds.py`, whose writers were then made to tolerate the error. They no longer do.

There were two causes. It is not known which of them that run met.

| statement | cause | fix | test |
|---|---|---|---|
| `DROP INDEX CONCURRENTLY` | A pair on which the table had no user kept the `ACCESS EXCLUSIVE` lock that had shown that. Another pair waited for a transaction, which then wrote on the first. | In a distributed database, the pair releases that lock and locks only the index. | `test_drop_that_waits_on_one_pair_blocks_no_writer_of_another` |
| `CREATE INDEX CONCURRENTLY` | The throttle of one pair held its `SHARE` lock while that of another waited for its own. The `WaitGraph` broke the cycle with a writer, although a timeout would have ended it. The gates can form the same cycle. | A writer's wait for a provisional lock or a gate is reported only after 10 s. | `test_throttles_of_two_pairs_fail_no_writer` |

**Cost.** A real deadlock through such a lock, which needs an index expression or an event trigger that waits for a writer, is found after 10 s.

**Still open.** The drop keeps the lock of the index on one pair while another waits, so a transaction that reads the index can get 40P01
(`test_drop_that_waits_on_one_pair_blocks_no_reader_of_the_index_on_another`, an expected failure). A fix needs stages like those of the build, and so new operations; none was tried.
The drop of a unique index, and a build that ends under a `SHARE` lock, still lock the table on one pair after another.
