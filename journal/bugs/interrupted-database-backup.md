# An interrupted `backup --database` could not be repeated

**Found by** an independent tester (a model).

**How it showed.** After Ctrl-C, the command failed with `DIR.partial exists already`.

**Cause.** It could not tell an abandoned directory from that of a running backup.

**Fix.** A running backup locks the directory. An unlocked one is replaced, unless it holds other files than backups.

**Test.** `test_backup_replaces_only_an_abandoned_partial_directory`.
