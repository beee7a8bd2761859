# One row of over 48 MiB made every move of its shard fail

**Found by** an independent tester (a model).

**How it showed.** `drain-pair` failed with 54000 for a row of 50 MiB.

**Cause.** The limit of statements applied to moves, which cannot split a row.

**Fix.** Such a row travels alone, and may fill a whole message of 64 MiB. A row within a few hundred bytes of that still cannot move.

**Test.** `test_row_of_50_mib_moves`.
