# A site command reported a draining site as the source, and then no site served

**Found by** an independent tester (a model).

**How it showed.** After an interrupted switchover, `site switchover` and `site promote --force` at the first site exited with 0.

**Cause.** They tested only that the pair was no replica yet.

**Fix.** Both wait for a demotion that is under way, and then act on the replica.

**Test.** `test_draining_site_is_not_called_the_source`.
