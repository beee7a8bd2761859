# An operator on a domain was chosen by its base types

**Found by** an independent tester (a model).

**How it showed.** With `=` declared on a domain over `text`, comparisons used the built-in operator. On a domain over `varchar`, the declared one also took the comparisons of plain `varchar` values.
A dump named the base types in `CREATE OPERATOR` and as an aggregate's `STYPE`, so PostgreSQL could not load it.

**Cause.** The resolution of operators, `pg_operator` and `pg_aggregate` saw only base types.

**Fix.** An operator with exactly the operands' domains comes first. Without an exact match, it loses to any built-in operator. `pg_aggregate` takes the domain from the result of the transition function.

**Cost.** A construct that calls no declared operator, such as `NULLIF`, a simple `CASE` or `JOIN ... USING`, now gives 0A000 for such operands, as for those of any other declared operator. Stored views and constraints keep the operator that they had chosen.

**A regression of that fix**, found by another tester (a model). Partitions, `LIKE`, `INHERITS`, type changes, `REFRESH` and SQL bodies print a tree and resolve the text again. A cast from a domain to its base type
leaves no node, so `a::text = b::text` became `a = b`, and took the declared operator. The printer now casts the operands of a built-in operator to the base type if an operator of that name on a domain over it is visible,
and those of a declared operator to its domains. A SQL body is printed without a search path, so that search uses the path of its execution.

`= ANY` silently used the built-in operator. It now gives 0A000, as for any other declared operator.

A third tester found that PL/pgSQL's simple `CASE` still ignored the operator, and that a stored `JOIN ... USING` of casts failed. Those are fixed [here](domain-operator-in-constructs.md) and [here](stored-query-loses-domain-cast.md).

**Tests.** `domain_operators.18.sql`, `copied_domain_operators.18.sql`, and `user_operators.sql` in the dump tests.
