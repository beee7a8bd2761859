# A locking cursor evaluated expressions too often

**Found by** an independent tester of clients (a model), as regressions of [cursor-locked-unfetched-rows.md](cursor-locked-unfetched-rows.md).

| How it showed | Cause | Fix |
|---|---|---|
| Under `LIMIT 3`, `pg_try_advisory_xact_lock(id)` locked 1,000 ids, and a row past the limit failed the first fetch | A pause read the input ahead | Scans and joins save their state. Other inputs are read ahead only if they are not volatile, and their error waits for its row |
| A serializable `SKIP LOCKED` took each advisory lock twice, or lost rows after `SET LOCAL` | Without a snapshot, every stored row was rechecked | Only a row whose columns differ is |
| `(SELECT last_value FROM sequence)` changed between rows | Each fetch ran the subquery again | A pause keeps the result. One over 64 KiB is computed again if it reads only tables, and otherwise prevents the pause |
| So did `current_setting` above a sort | Outputs were evaluated after the sort | Stable outputs of a locking query are evaluated before it |
| A second tester saw a materialized `WITH` query lose rows as `statement_timestamp()` advanced | It was computed again too | That function counts like a setting, and a pause keeps a complete result of up to 64 KiB |

[cursor-recomputes-with-later-settings.md](cursor-recomputes-with-later-settings.md) covers the settings of what a fetch computes again.

**Cost.** A locking query with a sort evaluates its stable outputs for all sorted rows. Not timed.

**Test.** `tests/sql/scripts/locking_cursors.sql`.
