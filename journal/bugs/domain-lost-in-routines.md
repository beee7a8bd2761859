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

**Remaining.** Queries do not use such an earlier index, because its routine can give another result for the base type. Replacing such an earlier view still gets 42P16 if its query changes,
or if the domain is in a column definition list. A call in a view, a default, a constraint or an index that was defined before this fix keeps the base type. A record that a function returns without `OUT` parameters has only base types, and so do the elements of an array.

**Test.** `tests/sql/scripts/polymorphic_domains.18.sql` and `tests/compatibility/test_released_definitions.py`.
