# A primary with other time zone data corrupted an index on a local date

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** During a rolling update of `tzdata`, a takeover made a unique index on `(departure AT TIME ZONE 'Asia/Almaty')::date` miss
rows, admit a duplicate, and return a deleted row.

**Cause.** An index's version named the program's revision and Unicode's, but nothing of the zone rules.

**Fix.** The version has a hash of the offsets of each zone that the index names, or of all zones if the zone is not a literal. It is computed
from the zones that the process has loaded. The version of the `tzdata` package would be wrong for a process that outlives an update, and
would rebuild indexes whose zone has not changed.

**Cost.** The first index on all zones took 77 ms more in its process, in one run. Existing indexes on a named zone other than UTC are
rebuilt once. If the new rules give a unique index duplicates, writes to its table fail, with a hint, until the index is dropped.

**Test.** `test_index_is_rebuilt_by_a_primary_with_other_zone_rules`.

**What remains.** The rebuild waits for the table's open writers, so two of them deadlock at their next write. `test_open_writers_continue_with_an_outdated_index` is expected to fail. None of these options was built:

| option | why not |
|---|---|
| An open writer skips the rebuild | A unique index would miss duplicates, and a later primary with the old rules would trust entries of both. |
| Rebuild as `CREATE INDEX CONCURRENTLY` does | Both writers need the result, so it must commit outside their transactions, and no such task exists. |
| Mirror the zone files, and switch when the old writers have ended | Probably right. It needs two sets of rules in one process, chosen by the index's version. |
