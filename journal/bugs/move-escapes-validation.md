# A shard move let a violated constraint become valid

**Found by** an independent tester (a model).

**How it showed.** During `VALIDATE CONSTRAINT`, a violating row moved from a pair that had not been scanned to one that had.

**Cause.** The validation admits writers because they check the constraint, but a move checks nothing.

**Fix.** On its target, a move locks each table with an unvalidated constraint in the validation's mode. Locking the shard map in the validation was the first plan, but would stall every move, with its shards locked, beside any scan.

**Test.** `test_moved_row_does_not_escape_a_validation`.
