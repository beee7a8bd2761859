# A backup from a deposed primary lacked acknowledged commits

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With the old primary cut off and the new one paused, `backup` exited with 0, and had 1 of 101 rows.

**Cause.** The command believed any node that called itself the primary.

**Fix.** It reads the record first, and accepts only a primary whose epoch is at least that of the record and of every node that answers. Otherwise it
retries for 2 s and fails.

The retry had no test at first. Writing one showed that a silent primary used up those 2 s in the first attempt, so a backup during a takeover failed.
They now start after that attempt.

A later tester (a model) found that the refusal hid its cause, such as a node of another release. It now lists the errors of the nodes.

**Tests.** `test_deposed_primary_sends_no_backup` and `test_backup_asks_again_after_a_takeover` in `tests/fault/test_backup.py`.
