# Pairs that were restored to different times formed a database

**Found by** reading.

**How it showed.** Without a commit across pairs between the two times, `database create --restored` succeeded. One pair then had rows that depended on commits which the other lacked, such as values of its sequences.

**Cause.** Only the commit ledgers were compared, and restored data did not know its time.

**Fix.** A restore appends one WAL entry, which sets a counter to the time of the backup or the target. Restored pairs compare those, and after a difference also skip to the bounds of their sequences.

**Rejected.** Comparing the last timestamps: those of one consistent restore differ too.

**Test.** `test_pairs_of_different_times_are_refused_without_a_commit_across_pairs`.
