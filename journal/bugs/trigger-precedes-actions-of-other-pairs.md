# A trigger's writes preceded the foreign key actions of the other pairs

**Found by** an independent tester (a model). It is a regression against 38efb546.

**How it showed.** A distributed table referenced a copied table with `ON DELETE CASCADE`. An `AFTER DELETE` trigger inserted the key again, with 10 referencing rows. The statement committed, and only the origin's 6 rows remained.
The other actions changed such rows, and a trigger that updated the new key got 23503.

**Cause.** The origin runs actions and triggers in the order of one queue. The other pairs ran all actions at the batch with `ends_statement`, which followed the writes of each trigger that had fired before the origin's last action or check.
[Firing the last triggers before the checks](action-checks-precede-triggers.md) extended that to statements with one row.

**Fix.** Before a trigger fires, the origin sends an `ActionProgress` among the row changes, and the other pairs run their queue up to that position. The position counts the entries that all pairs have: the removed keys of copied tables.
An action that writes a copied table adds a barrier entry, which orders its triggers relative to the chained actions on distributed rows. The other pairs' checks follow all triggers.

**Rejected.** Ending the statement before each trigger runs the actions of later rows too early, and chained actions as well. It also checks references that a trigger would still satisfy.

**Cost.** One more `RowChange` counts towards the step's transfer limit for each trigger event that follows a distributed action, and for each later action on a copied table that has triggers or partitions or is referenced. Other statements send nothing more.

**Remaining difference.** Another pair checks the references of its new rows after the triggers. It does so if the origin has a later check or action. So a trigger can satisfy one for which a single pair gives 23503, as in 38efb546. The stored rows are valid.
The order of those checks was not changed, because only an earlier refusal would result; the test has an expected failure.

**Test.** `tests/distributed/test_action_order.py`, which also compares generated statements with tables that are not distributed.
