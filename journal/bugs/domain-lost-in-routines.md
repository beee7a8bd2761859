# Polymorphic parameters and the fields of a record variable lost their domain

**Found by** an independent tester (a model).

**How it showed.** `negate(1::amount)` returned -1 although the domain forbids it, and a third of 10.00 had 16 decimals. An assignment to a field of a `record` variable neither rounded nor checked.

**Cause.** A value has only its base type. A call passed no more than that to the compilation of its routine, and the layout of a query's result had no domains.

**Fix.** The resolver deduces the domain of each polymorphic family, and stores it in the call, because a stored tree drops the domains of its expressions. The compilation gets its OID as the argument type.
Aggregates pass it to their functions. A routine's statement takes the domains of its columns, and the fields of a single record column, from its resolved tree; variables have theirs in expressions.

Checking each fetched row by those domains was wrong: the NULL of an outer join violates `NOT NULL`. As in PostgreSQL, a value that has the domain already is not checked again.
Indexes that call a routine get a new revision. A column definition list now applies its modifiers and domains to the result of a routine, or of `json_to_record` and its relatives.

An independent tester (a model) found that changing a column from a domain to its base type kept the rounded entries of such an index. That change now rewrites the table.

A tester also found a regression: calls that were stored before the fix lack the domains, so `ON CONFLICT` missed their index (42P10), and `CREATE OR REPLACE VIEW` refused the unchanged
view (42P16). A conflict target that matches no index is now tried without the domains. A view whose query is repeated keeps the base types of its columns.

Later, the type of an expression got the domain of its elements, which constructors, subscripts, polymorphic built-in functions and `anyarray` pass on. A returned `record` names
the modifiers and domains of its fields beside their names, because its caller knows them only at run time. Doing that for every record was rejected: stored rows would hold the ids of domains.
A replaced view now keeps a base type whenever its stored query, resolved again, would have the domain.

**Remaining.** Queries do not use such an earlier index, because its routine can give another result for the base type. Resolving the index again at its rebuild was rejected: that changes which rows a unique
index admits, and each pair of a distributed database would change the definition at its own time. Replacing an earlier view still gets 42P16 if the domain is in a column definition list, of which it has stored no trace.
A call in a definition from before these fixes keeps the base type. An array of a domain is no type of its own, so a column cannot have it, nor can `anyelement` stand for it.
A column of `CREATE TABLE AS` now gets the domain's modifier, so it rounds and limits lengths. Its constraints would need a new stored field, which was not built. A view keeps the plain type, so that an earlier one can be replaced.
The test of that fix showed that PostgreSQL casts the later branches of a `UNION` to the first one's array of a domain. Holdfast has no such cast, and keeps the base type.

**Failed attempt.** Lowering passed the element domain of an `anyelement` argument to the routine's compilation. `SELECT set_first(ARRAY[price])` then rounded as in PostgreSQL. But a stored tree has no domains,
and the domain that a call stores cannot mean that of the elements. So a view and a generated column gave `{1.234}` where the query gave `{1.23}`, an index on the call
was no longer used, and `ON CONFLICT` on it failed with 42P10. A fix needs a new stored field in the call.

**Test.** `polymorphic_domains.18.sql`, `created_element_modifiers.18.sql` and `element_domains.18.sql` in `tests/sql/scripts`, and `tests/compatibility/test_released_definitions.py`.
