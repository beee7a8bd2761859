# The nodes' corrections of the directory renamed healthy pairs

**Found by** an independent tester of the operator's tools (a model), in the fix of [outdated-directory-names.md](outdated-directory-names.md). No release had it.

**How it showed.** After a restore of etcd and a complete recovery, returning spares repeated a swap of names or a deletion that had been reverted. During an
upgrade, a returning spare reverted a rename, and the nodes of a deleted pair renamed its successor for about 1 s, which ended its sessions.

**Cause.** The directory's `name_time` was too low, so an old claim counted as later. After a reverted change the snapshot has the right name with an early
time, and the members lowered their claims to it. Earlier releases drop the field whenever they write the directory, and it then read as 0.

**Fix.** A node whose pair has the claimed name with an earlier time writes its claim's time and count to the directory. A missing time is unknown, not early:
no claim is later than it, and the pair's nodes set it to the present. A new local cluster has the time 1, so it still repeats renames after the loss of etcd's data.

**Rejected.** Comparing the release counts does not help against 0.1.0, which drops those too. Only ignoring pairs without a time would have left the pairs of an
upgraded fleet without corrections for good.

**Cost.** The names in a snapshot that an earlier release wrote were not corrected, until [a later fix](names-in-earlier-snapshots.md). One write of the directory for each pair after each write by an earlier release.

**Tests.** The tests of returning nodes and of dropped times in `tests/fault/test_outdated_directory.py`.
