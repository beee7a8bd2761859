# A regclass[] literal in a default or a CHECK did not follow a rename

**Found by** an independent tester of the fixes (a model).

**How it showed.** After `ALTER TABLE seats RENAME`, an insert that used `DEFAULT '{seats}'` failed with 42P01, or stored another table's OID.

**Cause.** The literal was stored with names, and resolved at each write.

**Fix.** It is stored with OIDs, and printed with the present names. As in PostgreSQL, it does not prevent a DROP, and then keeps the number. Both releases refused
such a literal, so nothing needs an upgrade.

**Tests.** `tests/sql/scripts/stored_casts.sql` and `test_default_with_an_array_of_names_follows_a_rename`.
