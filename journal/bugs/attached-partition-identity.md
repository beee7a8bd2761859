# An attached partition did not draw from its parent's identity, and a copy of a partition did

**Found by** an earlier comparison with PostgreSQL, as a known issue, and by an independent tester (a model) of routines.

**How it showed.** A direct insert into a partition that `ATTACH` had added, as after loading a dump, used its own default or got 23502.
`LIKE partition INCLUDING ALL` shared the parent's sequence.

**Cause.** A partition had the identity only through a default that `PARTITION OF` copied. An earlier fix stored that default at `ATTACH`, which changed the
next dump, and was removed.

**Fix.** Nothing is stored. The binder takes the default from `find_identity_owner`, and `LIKE` takes the identity from there.

**Test.** `tests/sql/scripts/attached_identities.18.sql`.
