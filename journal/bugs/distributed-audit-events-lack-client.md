# In a distributed database, audit events lacked the client

**Found by** an independent tester (a model).

**How it showed.** 14 of 30 DELETEs on three pairs had an empty `client`.

**Cause.** Only the login's session got the address. Sessions are pooled, so that one could also have shown the address of another connection.

**Fix.** The host travels in the connection's signed context, and each session takes it on attachment. The port does not, because a session would then change, and be mirrored, at each attachment.
My first version changed the session's identity, which a standby rejects. The host is part of the attachment now.

**Test.** `test_every_pair_names_the_client_and_hides_which_roles_exist` in `tests/sql/test_audit_completeness.py`.
