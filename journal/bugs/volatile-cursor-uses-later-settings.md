# A sorted cursor with a volatile output took its stable outputs from later settings

**Found by** an independent tester of the SQL fixes (a model). It was a regression of [the pause of volatile queries](volatile-outputs-of-unfetched-rows.md).

**How it showed.** After one fetch and `SET LOCAL TimeZone`, `SELECT departure::date, gen_random_uuid() ... ORDER BY priority` returned other dates.

**Cause.** Stable outputs were evaluated below the sort only if the query itself locked rows, although other queries could now pause too.

**Fix.** Every query that can pause evaluates them there, except those that read a set-returning call above the sort.

**Cost.** With a `LIMIT`, such a query evaluates them for all sorted rows. Not timed.

[cursor-recomputes-with-later-settings.md](cursor-recomputes-with-later-settings.md) covers what a later fetch computes again.

**Test.** `tests/sql/scripts/volatile_cursors.sql`.
