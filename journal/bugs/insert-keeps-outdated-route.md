# An INSERT that an outdated shard map had routed failed in its deferred trigger

**Found by** reading the code.

**How it showed.** At the end of a move, an `INSERT` with a deferred trigger that reads rows of its key got 0A000 at `COMMIT`.

**Cause.** A redirected `INSERT` never followed its key again, because a function may have asked for the pair. So the former owner forwarded the row, and kept the trigger's event.

**Fix.** It follows its key if this pair's map is later than the one that has routed it. A redirect to the first pair now names its map version too, so that it does not count as outdated.

**Test.** `test_insert_that_an_outdated_map_has_routed_follows_its_shard`.
