# A cursor bound its text again at each FETCH

**Found by** independent testers of session continuity, isolation and the clients (models).

**Symptom.** A cursor omitted rows after `SET TimeZone`. A serializable cursor switched to a new table earlier in the search path, or failed
after a type was renamed. The resend of such a FETCH after a takeover ended the session.

**Cause.** A portal is mirrored as text, and each step looks up or builds its plan. That used the present settings, and under two-phase
locking the latest catalog.

**Fix.** A portal keeps three more things, which are all mirrored:

- The settings for its literals, [like a prepared statement](prepared-literals-rewritten.md).
- Under two-phase locking, the catalog entries that it was bound with, except the definitions that its table locks protect. A catalog
  snapshot would have been simpler, but would retain the undo of all tables for as long as the cursor is open.
- The values of index conditions with stable functions, such as `current_setting`, from its first FETCH on, up to 128 KiB.

**Cost.** A serializable cursor adds its name entries to the stream once. After DDL has changed one of them, it is planned at each FETCH.

**Tests.** `SessionProtocolTest.KeepsTheNamesOfALockingCursor` and `KeepsTheKeyRangeOfACursor`, which also run with random takeovers, and
`tests/sql/scripts/analyzed_statements.sql`.
