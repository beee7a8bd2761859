# After a change of the option `user`, default privileges failed, applied to nobody, or reached the wrong role

**Found by** two independent testers (models), of the operator's tools and of an earlier fix.

**How it showed.** After a restore with another `user`, default privileges for the former administrator failed every `CREATE TABLE` of their creator with 42704.
A new role with the former name then received them. And if `user` named a stored role, that role's default privileges applied to nobody, and dumps omitted them.

**Cause.** An entry stores its creator by id and its grantees by name. The administrator has a fixed id and takes its name from the options, and it hides a stored role of that name.

**Fix.** A stored name without a role is neither granted to nor listed, and `CREATE ROLE` erases it. While the administrator hides a role, its name is not stored as a grantee,
because that role would inherit the entry when it returns. The administrator has the hidden role's default privileges beside its own: they are granted, listed and revoked together.

**Failed attempt.** The last part alone (bb91781) was reverted, because it made entries apply that named the former administrator.
Never storing the administrator's name was rejected: entries of earlier releases would need the rest anyway, and `pg_default_acl` would lose entries where `user` never changes.

**Cost.** `CREATE ROLE` reads all default privileges. No format changes. An entry that reached a new role under an earlier release looks like an intended one, and stays.

**Tests.** The four tests with `default_privileges` in their names in `tests/fault/test_backup.py`.
