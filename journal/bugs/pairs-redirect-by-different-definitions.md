# A query failed with 0A000 while a commit changed the shard key in its view or policy

**Found by** an independent tester (a model), in a recorded history.

**How it showed.** Beside `CREATE OR REPLACE VIEW` or `ALTER POLICY` with another key, about 1 of 150 autocommit queries got "statement needs several pairs of the database".

**Cause.** One pair had committed the DDL, and on the other it was still prepared. Each routed by its own definition, so they redirected the step to each other until its limit. A snapshot that hides a prepared version was rejected only after the query had run.

**Fix.** A redirected step makes that check before it is routed, and starts again with a later snapshot.

**Test.** `test_query_follows_a_commit_that_changes_the_key_of_its_view`. It repeats the race 150 times. The same loop in a transaction block did not fail before the fix.
