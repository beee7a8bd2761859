# Undoing a deletion silently ended the archive

**Found by** an independent tester (a model).

**How it showed.** After `pair delete`, `pair create --nodes` and `promote --force`, the pair archived nothing. `archive verify` passed,
and a restore lacked every later commit.

**Cause.** The promotion started from the first record of the new pair, which has no archive.

**Fix.** A node's inspection includes the deleted record of its data. The promotion takes the archive from it, and says so. It also
says that another site does not follow the new pair, whose id differs.

**What remains.** The archive then has both pairs, so a restore asks for `--source`. Nodes whose voter files were removed have no such record.

**Test.** `test_undone_deletion_continues_the_archive`.
