# No node could read a checkpoint with a slot and a prepared transaction

**Found by** an independent tester (a model). The known issues listed it twice, once as a failed replay with an unknown cause.

**How it showed.** A pair had a replication slot, and a transaction was prepared during a checkpoint. Every node that restarted from
that checkpoint exited with "input is truncated" or "prepared transaction has an invalid holder id or a duplicate global id". Backups,
archives and data copies carry the same bytes, so none of them opened either.

**Cause.** `capture_checkpoint` writes the slots between `OutcomeState` and the prepared transactions. `restore_checkpoint` read the
prepared transactions together with `OutcomeState`, and so decoded the slot count as a holder id. Each feature had been tested alone.

**Fix.** The reader follows the order of the writer. The format is unchanged, so the files that 38efb546 wrote open whole.

**Tests.** `CheckpointSectionsTest` restores all 2,048 subsets of the optional sections: slots, each state of a prepared transaction and
of a write set, and fragments. `tests/compatibility/test_released_prepared_transactions.py` opens a checkpoint, a backup and an archive
that 38efb546 wrote and cannot open itself.
