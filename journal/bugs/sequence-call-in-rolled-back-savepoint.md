# COMMIT did not sync a sequence call whose savepoint was rolled back

**Found by** two independent testers (models).

**How it showed.** `BEGIN; SAVEPOINT s; SELECT nextval('q'); ROLLBACK TO s; COMMIT` succeeded without a standby, and after a restart the
value was returned again. `setval` and `EXCEPTION` blocks were affected too.

**Cause.** A sequence call asks for a commit record by opening a write set, which the rollback removed.

**Fix.** The transaction remembers that it has changed a sequence, and each rollback to a savepoint then leaves it an empty write set.

Opening that write set at `COMMIT` instead would be wrong. A restarted commit cannot tell a published transaction from one without
writes, so it would commit again, and could be refused after it had taken effect.

**Test.** `tests/fault/test_sequence_durability.py`.
