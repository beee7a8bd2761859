# `IN`, `CASE` and `NULLIF` ignored or refused an operator on a domain

**Found by** an independent tester (a model). The case of `IN` was found while reading the code.

**How it showed.** With a case-insensitive `=` on a domain, PL/pgSQL's `CASE value WHEN 'a'` did not match `'A'`, and neither did `a IN ('a'::code, 'b'::code)`, also in a CHECK.
Other `IN` lists, SQL's simple `CASE` and `NULLIF` gave 0A000.

**Cause.** The hidden variable of a `CASE` statement had only the base type of its value. A list of constants became an array, which is compared by a built-in function. The other nodes can hold only a built-in call.

**Fix.** The variable has the domain of its value. If such an operator applies, `IN`, and `ANY` or `ALL` of an `ARRAY[...]`, become an OR or an AND of calls. `CASE` and `NULLIF` become a searched `CASE`. Those use existing nodes, and their text names the operator, so it survives a dump.
A view or a constraint from before the fix keeps the built-in operator.

**Remaining.** These still give 0A000:

- An operand that the rewrite would have to repeat, if it is volatile, has a subquery or has over 16 nodes.
- `ANY` and `ALL` of another array or of a subquery, `BETWEEN`, `IS DISTINCT FROM` and row comparisons. Their stored nodes have no field for a routine. Not attempted.
- `JOIN ... USING`. Its text cannot name an operator, and `REFRESH` and SQL-standard bodies resolve the text again. Calling the operator would silently change a join that was stored before the operator existed, so it was not built.

**Tests.** `tests/sql/scripts/domain_operator_constructs.18.sql`. `test_result_matches_postgres[domain_operator_with_any]` and `[domain_operator_with_using]` are expected to fail.
