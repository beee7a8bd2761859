# An outdated directory cache made a crash or upgrade close connections

**Found by** an independent tester (a model).

**How it showed.** The disk of `directory_cache_file` was full during a rename. A later crash ended the connections of that pair as "deleted or renamed".

**Cause.** The failed write was never repeated, and a new serving process resumed its connections from that file.

**Fix.** The supervisor keeps the directory that is in use in a memory file, from which the next process starts. A failed write of the cache is repeated.

**Test.** `test_outdated_cache_file_closes_no_connection` in `tests/fault/test_gateway_succession.py`.
