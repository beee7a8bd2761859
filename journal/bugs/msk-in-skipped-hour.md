# A time in MSK was an hour late in the hour that Moscow skipped in 2011

**Found by** an independent tester of clients (a model).

**How it showed.** `2011-03-27 02:30 MSK` was 23:30 UTC, and 22:30 UTC in PostgreSQL.

**Cause.** Since 2011 the abbreviation stands for the zone Europe/Moscow, in which a skipped time takes the earlier offset. PostgreSQL takes the abbreviation's meaning after the change.

**Fix.** In input with that hour, MSK is +04. My first version put the rule into the lookup of zones, and a tester of the fix (a model) showed that `date_trunc`
then used the fixed offset for the truncated time too.

**Second fix.** `AT TIME ZONE 'MSK'`, `make_timestamptz` and the input `01:59:60` still took the earlier offset, because the rule was a special case of the parser.
All three now call `get_zone_of_local_time`, which converts the time in Europe/Moscow and takes the offset of the resulting instant.
A comparison of all of PostgreSQL's abbreviations, from 1890 to 2040 and around the changes of 2011 and 2014, has no difference after three more corrections:

- `date_trunc` with MSK uses Europe/Moscow before 2011 too, with its summer time.
- From UTC, an abbreviation that stands for a zone, such as YEKT, has the later offset in both passes of a repeated hour.
- In input, the written second selects the offset, also if its fraction rounds up into a change of the offset.

**Cost.** An index that converts with such an abbreviation, or with a computed zone, is rebuilt once. If two rows of a unique index then have one key, as 01:30 and 02:30
of that day do, writes to the table fail with 23505 until the index is dropped. Stored values, including those of generated columns, do not change.
A tester of the fix (a model) showed that a stored row of that hour can now violate a CHECK with this conversion, which fails its updates and its table's restore from a dump.
Since the catalog's migration, a CHECK with the constant is refused and listed by `check-upgrade`. One that reads the zone from the row was only validated at the table's next write, so an earlier dump did not load. The command lists it too.

**Tests.** `ReleasedCheckTest`, `time_input.sql` and `zone_abbreviations.sql` in `tests/sql/scripts`, and `test_index_on_a_skipped_hour_is_rebuilt` on the indexes of both releases.
