# `OPERATOR(schema.=) ANY` used the built-in operator for elements without the domain

**Found by** an independent tester (a model), in [another fix](any-ignores-operator-schema.md).

**How it showed.** With a case-insensitive `mail.=` on a domain, `a OPERATOR(mail.=) ANY (ARRAY['X'])` was false for `'x'`. So was a subquery of `text`. 38efb546 gave 0A000 if `mail` was in the search path.

**Cause.** The resolver looked in the written schema only for an operator with exactly the operands' domains, and otherwise took the built-in one.

**Fix.** It gives 0A000 if the written schema has a user-defined operator that accepts the types. Calling that operator, as PostgreSQL does, was not attempted.

**Remaining.** If the schema has no such operator or does not exist, the built-in one still applies, because an extension's operators can be in any schema.

**Test.** `test_any_does_not_ignore_the_operator_of_the_written_schema`.
