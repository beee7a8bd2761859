# `ANY` and `ALL` ignored the schema of `OPERATOR()`

**Found by** an independent tester (a model), as a needless 0A000. The wrong answers were found while reproducing that.

**How it showed.** With an operator `=` on a domain, `a OPERATOR(pg_catalog.=) ANY (ARRAY[b])` called that operator since [another fix](domain-operator-in-constructs.md), and other arrays and subqueries gave 0A000.
With the operator in a schema outside the search path, `a OPERATOR(schema.=) ANY (...)` silently used the built-in one.

**Cause.** The parser dropped the schema.

**Fix.** The syntax tree holds the qualified name, and the resolver looks for an operator on a domain in that schema. A stored view or constraint keeps the operator that it had.

**Test.** `tests/sql/scripts/qualified_domain_operators.18.sql`.
