# A restored database returned sequence values that its rows had

**Found by** an independent tester (a model).

**How it showed.** One pair returned values in a transaction that rolled back. Another connection committed them on another pair. After `backup --database` and a restore, `nextval` returned them again.

**Cause.** Only a commit of the same pair made a counter durable, and a pair's backup ends at its last timestamp.

**Fix.** A reply that follows a `nextval` without a commit also gives the log a timestamp, which starts a sync.

**Still open.** The reply does not wait for that sync. If all nodes of the pair lose power within it, while another pair commits the value, it can still repeat. Waiting would add a log sync to each `INSERT` in a transaction block.

**Cost.** One more log sync for such a frame, in the background.

**Test.** `test_value_of_an_uncommitted_transaction_is_part_of_a_backup`.
