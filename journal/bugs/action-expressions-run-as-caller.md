# A foreign key action ran some expressions as the caller

**Found by** an independent tester (a model), in the fix of [actions](foreign-key-action-is-a-statement.md).

**How it showed.** A role with privileges only on the referenced table got 42501 from a cascade, if a domain, an index, a generated column or a
partition's `CHECK` of the referencing table called a routine that needs the owner's privileges.

**Cause.** `has_user_code`, which spares a plain cascade the lookup of the owner, looked only at triggers, the root's checks and `SET DEFAULT`.

**Fix.** It covers domains, generated columns, index keys and predicates, and partition keys, also those of partitions.

Reading the code showed a second defect. Any role can create a temporary view with the name of a table that such a routine reads, and the view then ran as
the owner. The same held for a deferred trigger, which keeps the role that queued it. `RoleScope` now marks the context of a role that is not the
owner, and a lookup that finds a temporary object there fails with 42501. A plan that has found one belongs to its role. Moving `pg_temp` to the
end of the search path was rejected, because the caller also chooses the rest of the path. The mark is an id in `cursor_object_ids`.

**Cost.** Such a routine must write `pg_temp.name` for a temporary object, even for one that it has created, or be `SECURITY DEFINER`.

**Test.** `tests/sql/scripts/action_expression_roles.18.sql`, `tests/sql/test_action_temporary_objects.py`.
