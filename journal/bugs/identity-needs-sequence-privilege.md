# An identity column needed a privilege on its sequence

**Found by** an independent tester (a model).

**How it showed.** An INSERT through a view, a partition or a column privilege failed with 42501.

**Cause.** The default called `nextval`, which waives its check only for INSERT on the whole table that owns the sequence.

**Fix.** The default of an identity column is bound to an internal function without that check. Waiving it for every identity sequence was rejected,
because a temporary table's default could then call it.

**Test.** `tests/sql/scripts/identity_privileges.18.sql`.
