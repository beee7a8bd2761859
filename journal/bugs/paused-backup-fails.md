# A backup that was paused for 2 s could fail

**Found by** `test_stalled_backup_does_not_fill_the_disk_of_its_source`.

**How it showed.** The command was stopped with SIGSTOP and continued 4 s later. It reported `connection closed`, and not the node's own error.

**Cause.** Each piece has its own connection, and the node closes one whose handshake takes over 2 s.

**Fix.** The command repeats a request once if it has failed after that long. A pause of over 15 s in a handshake still counts as a silent node.

**Test.** `tests/fault/test_paused_backup.py`
