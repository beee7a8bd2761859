# Login salts showed which roles of a distributed database exist

**Found by** an independent tester (a model).

**How it showed.** An existing role had one SCRAM salt, and an unknown name had one for each pair.

**Cause.** The salt for an unknown name was derived from the pair's name.

**Fix.** It is derived from the database's name. It still changes with the cluster secret and with the name of a single pair, unlike that of a role.

**Test.** `test_every_pair_names_the_client_and_hides_which_roles_exist` in `tests/sql/test_audit_completeness.py`.
