# A repair session gave a promoted pair's outdated state to the others

**Found by** an independent tester (a model).

| How it showed, with `holdfast.compare_catalogs` off | Cause | Fix |
|---|---|---|
| `holdfast_abandon_pair` on a promoted first pair gave its outdated shard map to every pair. Rows vanished by key, and primary keys repeated. On another promoted pair, any change of the map hid the lost move, and its outdated rows were served. | A pair stored any map that it was sent. | It accepts only the successor of its own version, and otherwise fails with 55000. `holdfast_repair_pair` needs only its two pairs, so it can come first. |
| An `UPDATE` of one column of a copied table reset another column on every pair. | A write sends whole rows, and only the tables that a statement reads were compared. | An unverified pair also compares the copied tables that it writes. |

**Cost.** Such a write scans its table on every pair.

**Tests.** `test_abandonment_needs_equal_shard_maps`, `test_write_does_not_spread_an_outdated_copy`.
