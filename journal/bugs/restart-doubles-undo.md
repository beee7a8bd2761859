# A takeover failed a large statement with 53200

**Found by** an independent tester of session continuity (a model). The [first fix](restarted-statement-leftovers.md) covered only `transaction_memory_limit`.

**Symptom.** An UPDATE whose undo took over about 40% of `total_memory_limit` succeeded without a takeover, and failed with one.

**Cause.** The first attempt's write sets stay reserved, so that its rows stay locked. Each held the old rows, and the restart copied them again.

**Fix.** Once the restart has overwritten a key, no version chain leads to the reserved version. The write that does this removes the undo record from the reserved
set's index, on every node and in a replay. Up to 8 records then leave the start of the log: discarded ones are dropped, and others move to its end.
So the memory returns in any order of keys, and in the usual order little is copied.

Three readers needed care. A worker may follow the old tree entry until the leaf changes, so the discard follows that change. A read that has paused inside a
chain resumes below an undone version only if the tree entry is still the same. A checkpoint reads the log through a cursor, so chunks are freed
only when no capture exists.

The first version moved up to 16 records, also during a capture. A tester showed that a restart in random order then multiplied the log, and reached the bound
on resident memory with 250 MB of undo. Nothing moves while a capture exists, and the tester's case peaks at 1,189 MB.

| option | why not |
|---|---|
| Exempt the reserved undo from the total limit | The node would really use it, up to 2 GB more for each statement and takeover. |
| Let the new undo refer to the reserved one | The reserved set would have to outlive the commit, in checkpoints and images too, and small rows cost mostly their index entry. |
| Drop only from the start of the log | One row that the restart skips would keep the rest. |

**What remains.** Beyond [the first 64 KiB](discarded-undo-not-charged.md), discarded records that wait for their turn, or for a checkpoint's capture, are no longer charged; only the bound on resident memory covers them. A restart that writes other rows
than its first attempt holds both.

**Cost.** One lookup and one removal in the index for each row that a restart overwrites. This was not measured. No format changes.

**Tests.** `test_update_that_needs_over_half_of_the_total_memory`, `DataAccessTest.FreesTheUndoOfReservedWritesThatAreRepeated` and
`PausedReadSurvivesTheEndOfUndoneVersions`.
