# A paused cursor computed a hash table or a subquery again with the settings of a later fetch

**Found by** independent testers of the cursor fixes (models), as what [paused-query-repeats-expressions.md](paused-query-repeats-expressions.md) left open.

**How it showed.** After one fetch of a locking cursor and `SET LOCAL TimeZone`, the hashed side of a join, or a subquery of over 64 KiB, had other dates
than in the first fetch. A join or `IN` on such a value then lost or gained rows. `DateStyle`, `IntervalStyle` and `extra_float_digits` acted likewise.

**Cause.** A pause does not store these buffers, because they can be computed again from the same snapshot. But their stable functions also read settings.

**Fix.** The paused state has, for each hash table, subquery and `WITH` query, the four settings with which it was first computed. They are in effect while it is
computed again. All other expressions use the settings of their fetch, as in PostgreSQL.

The first version replaced only the parsed values. An independent tester (a model) saw `to_char(..., 'TZ')` print `EUROPE`, because it reads the text of `TimeZone`, as `current_schema`
reads that of `search_path`. The state now has both texts. Another showed that a JSON aggregate in a paused window was accumulated again with the later settings,
so it now keeps its first ones too.

| Option | Why not |
|---|---|
| Store every buffer that has a stable function | `now() - interval '1 day'` is one, so common cursors would keep large results in the session |
| Pin the settings of the first fetch for the whole cursor | PostgreSQL evaluates outputs with those of their fetch |

**Cost.** Each pause mirrors a zone name and a few bytes for each buffer. Not timed. A `WITH` query without side effects uses its first settings for all rows,
whereas PostgreSQL computes a row that no earlier fetch has read with the later ones.

**Test.** `tests/sql/scripts/cursor_settings.sql`.
