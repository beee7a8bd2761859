# A trigger's DDL invalidated a queued action of another pair

**Found by** an independent tester (a model), in [another fix](trigger-precedes-actions-of-other-pairs.md).

**How it showed.** An `AFTER` trigger of a copied table renamed a value of an enum. The key of a chained `CASCADE` between two distributed tables had that type. If their rows were on another pair than the origin, the action found no row, and orphan rows committed.

**Cause.** That pair ran the first action before the trigger, and queued the second with the old label. It then released the written table, so the repeated DDL could rewrite it.

**Fix.** `RowBatchApplier` keeps such tables in use until their statement ends. The DDL gets 55006, as on the origin. PostgreSQL accepts the rename, which rewrites nothing there.

**Test.** `test_trigger_cannot_rewrite_the_key_of_a_queued_action`.
