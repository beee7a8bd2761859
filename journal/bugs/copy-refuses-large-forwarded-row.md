# `COPY FROM` refused a large row of another pair

**Found by** an independent tester (a model).

**How it showed.** A row of 50 MiB failed with 54000, although `INSERT` stored it and `COPY TO` returned it.

**Cause.** The limit of 48 MiB for a statement also applied to each step of a `COPY`, which cannot split a row.

**Fix.** None yet. `add_row_change` and `send_operations` could let such a step fill a message of 64 MiB, as a move of shards does.

**Test.** `test_copy_sends_a_large_row_to_another_pair`, an expected failure.
