# An untyped empty array removed the element domain of `coalesce` and `CASE`

**Found by** an independent tester (a model).

**How it showed.** `a = ANY (coalesce(array_agg(b), '{}'))` silently ignored an operator on the domain of `a` and `b`. A polymorphic function of such an array did not apply the domain's scale and checks to its result.

**Cause.** The common type kept an element domain only if every branch had it. PostgreSQL gives an untyped branch the array type of the others.

**Fix.** An untyped NULL or empty array is ignored for the element domain. The comparison then gives 0A000, as for other arrays of that domain. Such a statement shares no plan with other literals, because its types depend on their values.

**Remaining.** A literal with elements, a typed literal and a parameter still remove the domain. So does `REFRESH`, which reads the literal with a type.
Keeping the domain was rejected for those, because no node checks the elements of an array, and later code would skip the check.

**Tests.** `tests/sql/scripts/empty_array_domains.18.sql`, `test_array_comparison_does_not_ignore_an_operator_on_a_domain` and `test_shared_plan_does_not_hide_the_element_domain_of_an_empty_literal`.
`test_result_matches_postgres[domain_operator_with_an_untyped_branch]` is expected to fail.
