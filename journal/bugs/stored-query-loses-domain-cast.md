# A stored query lost a cast from a domain to its base type

**Found by** an independent tester (a model).

**How it showed.** After `REFRESH`, and in a SQL-standard body, `pg_typeof(a::text)` returned the domain of `a`, and a polymorphic function checked its result by that domain.
With an operator `=` on the domain, `JOIN ... USING` of such casts failed with 0A000 there, and in the text of `pg_get_viewdef`.

**Cause.** The cast changes no value, so it had no node. The printed text was `a`, which has the domain when it is resolved again.

**Fix.** `resolve_stored_query` keeps an explicit `Cast` node, which the stored format already has. Other statements need none. The expressions of tables get none either, so that a new constraint or index still equals a stored one with the same text.

**Cost.** As in PostgreSQL, such a column of a new view is not updatable.

**Remaining.** A view or a routine from before the fix has no trace of the cast, and must be defined again.

**Test.** `tests/sql/scripts/stored_domain_casts.18.sql`.
