# A takeover during DDL dropped a table's rows on one pair

**Found by** an independent tester (a model).

**How it showed.** The second pair's primary died during `ALTER COLUMN TYPE`. The statement succeeded, and that pair's rows were gone. `CREATE INDEX` left an empty index.

**Cause.** One pair allocates new ids when it restarts a statement, but a later pair of a database repeats the ids of the first. The write set of the undone attempt
still listed them, so its cleanup dropped the trees that the second attempt had filled.

**Fix.** Applying the allocation of an id takes it from an undone write set, and empties its tree and counter at once. That is in `apply_record`, because each node's
cleaner has its own pace: a rule on the primary alone would leave followers and replays wrong. `allocate_id` also refuses an id whose tree or counter has another owner.

The audit of what a cleanup frees found a second case, which another tester then reproduced. A joining pair raised its id counter by allocating an id that later DDL uses, and
a checkpoint during the rollback of an interrupted `add-pair` dropped that tree again at the next start. An allocation without a write set now only skips ids.

**Cost.** An allocation below the pair's highest id visits all retained write sets. The previous release cannot read an allocation without a write set.

**Test.** `tests/distributed/test_object_ids.py`.
