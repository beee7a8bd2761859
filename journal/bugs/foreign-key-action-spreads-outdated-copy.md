# A foreign key action in a repair session spread an outdated copy

**Found by** an independent tester (a model), as a gap in [an earlier fix](repair-spreads-outdated-state.md).

**How it showed.** A promoted pair had lost an update of a copied table. With `holdfast.compare_catalogs` off, `ON UPDATE CASCADE` or `ON DELETE SET NULL` sent its outdated rows to the intact pair, which lost the update too.

**Cause.** The pairs compared only the tables that the plan locks. A foreign key action opens its table later.

**Fix.** An unverified pair also compares the copied tables that such actions can reach from a written one.

**Rejected without a run.** A comparison at the first forwarded row would miss an action that finds no row in the outdated copy.

**Cost.** Until `holdfast_repair_pair`, any write of the referenced table on that pair, even an `INSERT`, scans those tables, and fails with 55000 if they differ.

**Test.** `test_foreign_key_action_does_not_spread_an_outdated_copy`.
