# After an interrupted restore, the advice started an empty cluster, or removed votes

**Found by** an independent tester (a model).

**How it showed.** `cluster start --restore` refused a repetition, and without that option started without data, or could not join its database. `restore` advised removing a directory that held the node's voter files.

**Cause.** The cluster's options were stored before its data was in place, and only the flags said that it was a restore. The voter files were moved before the last rename.

**Fix.** The staging directory remains until a start has completed the restore. Each start moves the remaining data, and accepts the same options again. Voter files are linked, and the directories exchanged atomically.

**Test.** `tests/fault/test_interrupted_recovery_commands.py`, `test_interrupted_restore_of_a_database_is_completed`.
