# A transaction that was prepared after SET ROLE belonged to the login role

**Found by** two independent testers (models).

**How it showed.** The session's own `COMMIT PREPARED` got 42501, and the locks stayed.

**Cause.** `PREPARE TRANSACTION` stored the login role, and the decision compared it with the current role.

**Fix.** It stores the current role, as PostgreSQL does.

**Test.** `tests/sql/test_prepared_transaction_owner.py`.
