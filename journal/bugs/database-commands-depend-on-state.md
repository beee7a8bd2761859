# `backup --database` and `cluster start --database` failed on a changed database

**Found by** an independent tester (a model).

**How it showed.** The backup failed if the database's default was read-only. The command that had created a cluster no longer started it after `add-pair`.

**Cause.** Only the shard commands overrode the defaults. Each start joined the first pairs again, in the order of their names.

**Fix.** Every command's login overrides them. A start repeats a creation only while the shard map is unchanged, with the pairs of the directory.

**Test.** `test_backup_and_restore_ignore_the_defaults_of_the_database`, `test_command_that_created_a_database_starts_it_after_a_drain`.
