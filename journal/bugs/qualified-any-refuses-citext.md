# `OPERATOR(schema.=)` refused citext in `ANY`, and was ignored in a row comparison

**Found by** an independent tester (a model), in [another fix](qualified-any-uses-builtin-operator.md).

**How it showed.** Both cases need an operator `public.=` on a text domain. `citext OPERATOR(public.=) ANY (...)` gave 0A000. A comparison of a row of the domain with a row of `text` silently used the built-in operator, where 38efb546 and PostgreSQL give 0A000.

**Cause.** The operators of citext are built in, so the lookup in the written schema saw only the domain's operator, which matched through an implicit cast. The row comparison did not look in the written schema.

**Fix.** The check accepts a comparison or pattern operator on two citext operands if the extension is in the written schema. A row comparison applies the check to each pair of fields.

**The same cause elsewhere.** The scalar `citext OPERATOR(public.=) citext` silently called the domain's operator. It now does so only if the operands have exactly its domains.

**Tests.** `test_qualified_citext_comparison_calls_only_an_exactly_matching_domain_operator`, `test_qualified_citext_operator_precedes_an_operator_on_a_domain` and `test_row_comparison_does_not_ignore_the_operator_of_the_written_schema`.
