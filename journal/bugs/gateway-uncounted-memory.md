# A gateway used several times its memory_limit

**Found by** independent testers of the limits and of the clients (models). The figures are from single runs of their cases.

| what was not counted | fix | limit | before | after |
|---|---|---|---|---|
| 6,000 waiting requests of 30 KB | Requests count from 4 KiB on. Their holders are evicted after all larger ones. | 64 MB | 600 MiB | 201 MiB |
| The copies of requests in the output to a new or slow primary | Beyond a backlog of 4 MiB, requests over 4 KiB travel as fragments, which are copied only as they are acknowledged. | 400 MB | 1,078 MiB | 513 MiB |
| The sent part of a large reply, which is freed only at its end | It counts. | 256 MB | 1,437 MiB | 330 MiB |
| Replies being reassembled, one for each thread and pair | All threads share 64 MiB. A link without a share withholds its acknowledgements. | 128 MB | 890 MiB | 237 MiB |

Counting the 30 KB requests alone left 469 MiB. I blamed the allocator for not reusing memory, but `lg_extent_max_active_fit` changed nothing. It
was the second row: the node read more slowly than the gateway, so the link held copies of evicted requests. A queued transfer
now refers to its payload weakly.

**Cost.** A session with a request of 4 to 32 KiB can now be evicted. Large replies take turns. Neither was timed.

**Tests.** The last three of `tests/fault/test_gateway_connections.py`, and `FragmentChannelTest`. A test of the last row with one pair passed
without the fix, so that row has only the unit test.
