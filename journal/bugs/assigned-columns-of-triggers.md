# Triggers had the wrong list of assigned columns

**Found by** independent testers (models).

**How it showed.** An `AFTER UPDATE OF` trigger on a generated column did not fire when a `BEFORE` trigger had changed its input.
`tsvector_update_trigger` replaced a stored vector in an `UPDATE` that assigned no text column.

**Cause.** A generated column counted as assigned only through the statement's own assignments. The built-in function did not get the list.

**Fix.** As in PostgreSQL, all generated columns count if the table has a `BEFORE UPDATE` row trigger, and the function keeps the row unless one of its
text columns is assigned.

**Test.** `tests/sql/scripts/assigned_trigger_columns.18.sql`.
