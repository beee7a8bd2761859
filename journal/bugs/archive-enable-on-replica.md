# `archive enable` on a replica reported a missing primary

**Found by** an independent tester (a model).

**How it showed.** The command failed with "no primary of pair pair1 answers", as if the pair were down.

**Cause.** A replica has no primary, and its archiver starts no chain. It only finishes the one that it had as a source.

**Fix.** The error says so, and the manual says when to enable the archive. A replica still cannot be archived.

**Test.** `test_replica_is_told_to_enable_its_archive_later`.
