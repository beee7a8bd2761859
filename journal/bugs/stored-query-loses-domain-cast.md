# A stored query lost a cast from a domain to its base type

**Found by** an independent tester (a model).

**How it showed.** After `REFRESH`, and in a SQL-standard body, `pg_typeof(a::text)` returned the domain of `a`, and a polymorphic function checked its result by that domain.
With an operator `=` on the domain, `JOIN ... USING` of such casts failed with 0A000 there, and in the text of `pg_get_viewdef`.

**Cause.** The cast changes no value, so it had no node. The printed text was `a`, which has the domain when it is resolved again.

**Fix.** `resolve_stored_query` keeps an explicit `Cast` node, which the stored format already has. Other statements need none. The expressions of tables get none either, so that a new constraint or index still equals a stored one with the same text.

The first version applied the modifier of a cast such as `code::varchar(8)` again, so a query of the view used no index. The cast of a column is now lowered to that column.

**Cost.** As in PostgreSQL, such a column of a new view is not updatable.

**Remaining.** A view or a routine from before the fix has no trace of the cast, and must be defined again.

**Tests.** `tests/sql/scripts/stored_domain_casts.18.sql` and `test_view_that_casts_a_domain_to_its_base_type_uses_the_index`.
