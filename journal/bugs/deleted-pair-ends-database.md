# `pair delete` without `--force` ended a distributed database for good

**Found by** an independent tester (a model).

**How it showed.** It accepted an idle pair that owned shards, and the documented undo gave that pair an id that the others refused.

**Cause.** The command did not look at the databases.

**Fix.** It refuses an active pair of a database without `--force`. After that option, only a restore brings the database back.

**Test.** `test_command_that_created_a_database_starts_it_after_a_drain`.
