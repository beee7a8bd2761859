# A rolled-back ALTER SEQUENCE left the sequence behind values that it had issued

**Found by** two independent testers, of isolation and of queries (models).

**How it showed.** `BEGIN; ALTER SEQUENCE s AS bigint; SELECT setval('s', 1); ROLLBACK` made `nextval` return 2 again.

**Cause.** Only RESTART gave the sequence new counters, which a rollback discards. PostgreSQL makes the position transactional after any change
of the options that generate values.

**Fix.** Those options allocate new counters too, and copy the position. `OWNED BY` alone does not: values drawn after it must survive a rollback.
The copy is safe only because [nextval now locks the sequence](sequence-functions-take-no-lock.md).

**Test.** `tests/sql/scripts/sequence_rollback.sql`.
