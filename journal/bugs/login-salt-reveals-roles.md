# Login salts showed which roles of a distributed database exist

**Found by** an independent tester (a model).

**How it showed.** An existing role had one SCRAM salt, and an unknown name had one for each pair.

**Cause.** The salt for an unknown name was derived from the pair's name.

**Fix.** It was first derived from the cluster secret and the database's name. It then still changed with that secret, and with the name of a single pair, unlike that of a role.
So its key is now stored with the roles. A distributed database has such a secret already. A single pair creates one at its first `CREATE ROLE`, or an administrator's `ALTER ROLE`, and uses the cluster secret until then.
The data id was no substitute, because a restore changes it.

**Tests.** `tests/fault/test_login_salts.py`, and `test_every_pair_names_the_client_and_hides_which_roles_exist` in `tests/sql/test_audit_completeness.py`.
