# Three kinds of statement wrote into an outdated index, which a former primary then took for current

**Found by** an independent tester of the operator's tools (a model), as a gap in [an earlier fix](index-on-other-time-zone-rules.md).

**How it showed.** The members had different rules for a zone. After a switchover, a statement and a switch back, a count through the index gave 0 instead of 999.

**Cause.** These statements computed entries by the new rules, and left the old version stored.

| statement | fix |
|---|---|
| A `COPY` that continues after the switchover | Every piece rebuilds outdated indexes, not only the first. |
| `CREATE TABLE AS` with a writing `WITH` query | It rebuilds them, and binds its query again. |
| An `ALTER TABLE` that rewrites the table | It erases the version, so the next write rebuilds the index on any primary. Storing the new version would skip the other steps of an upgrade. |

**Cost.** Each piece of a `COPY` reads the versions of its table's indexes. At first it also read those of every table that cascades from it, which an insertion never writes;
with 300 such tables, a tester (a model) measured 3.5 s instead of 1.04 s. Two `COPY` statements that continue under other rules can now fail with 40P01, like other open writers.

**Tests.** The tests `…_under_other_zone_rules_outdates_the_index` in `tests/fault/test_time_zones.py`.
