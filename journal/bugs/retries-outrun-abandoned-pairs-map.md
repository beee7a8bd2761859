# Retries were refused while an abandoned pair stored its new map

**Found by** `test_acknowledged_insert_is_on_the_first_pair[paused]`, in 5 of 24 runs on a loaded machine.

**How it showed.** All 20 attempts of an INSERT got 40000 within a few milliseconds. Nothing was acknowledged or lost.

**Cause.** Since [the new map waits for no transaction](idle-transaction-prolongs-stale-reads.md), its locks no longer make new statements wait either. The gate refused commits at once from before that map's commit, so a client could use up its retries during one log sync.
The first suspect was an unrelated change of the coordinator, which had been made just before the first failure.

**Fix.** The gate is still closed first, but refuses at once only after the map is stored. Until then a commit waits, and its retry finds the new map.

**Test.** The same one, unchanged. It passed 64 of 64 runs under that load.
