# A node that needed a data copy exited at every restart if its disk was over half full

**Found by** an independent tester of durability (a model).

**How it showed.** A node returned after the primary had recycled the WAL that it needed. It exited with ENOSPC 88 times
in 45 s.

**Cause.** The copy is written beside the old data file, which is replaced only at the end.

**Fix.** The receiver stops writing 16 MiB before the disk is full, and verifies the rest of the transfer without storing
it. That tells it the size, and proves that the source can read every page. It then removes its old files and copies again,
leaving holes for the source's free blocks.

Removing the files first would be simpler, and could destroy the only readable copy of rows on a page that is damaged at
the source. Intact old data may also be the second copy of every commit, since a pair without a standby commits nothing. So
it is removed only while two other nodes have its commits on disk. The first version exempted corrupt data; a tester (a model)
pointed out that a file with one damaged page is still the second copy of all others. Files that a forced promotion has superseded are never
removed. Otherwise the node stays up, reports that it needs an operator, and continues when it has space.

The data file is truncated instead of unlinked, so that after a crash the node counts as corrupt, and not as new.

**Cost.** Such a copy is transferred twice. A pair without a spare whose returning node has too little
space refuses commits until an operator acts.

**Tests.** `test_copy_space.py`.
