# A takeover gave 72000 to the statement that ended a snapshot phase

**Found by** an independent tester (a model).

**How it showed.** A serializable transaction read 40,000 rows and then wrote. If the primary died during that write, and other transactions had
committed since, the write failed with `snapshot too old`. The report came from a random load, and named a restricted view and `ROLLBACK TO`; neither
matters, and three probes at fixed moments missed it.

**Cause.** The statement released the snapshot's pin as soon as it had validated the earlier reads. The mirrored session state changes only at the
end of the step, so the new primary validated again, at a snapshot that the old one had purged.

**Fix.** The pin is released at the end of the step. A statement that waits there keeps old versions for that long.

**Test.** `tests/fault/test_snapshot_phase_end.py`
