# EXECUTE rounded an argument by another schema's domain

**Found by** an independent tester (a model), in a review of the [fix for a domain's scale](domain-modifier-and-default-ignored.md).

**How it showed.** After `PREPARE` with a domain over `numeric(8,4)`, and a change of the search path to a schema with a domain of that name
over `numeric(8,0)`, `EXECUTE` turned 1.2345 into 1.

**Cause.** Each `EXECUTE` resolved the type's name again to find its modifier. The planner did the same for the base type.

**Fix.** The first attempt stored only the modifiers, and still looked the name up to reject a domain with constraints. So `EXECUTE` failed with 42704
after a rename, and with 0A000 if the name meant another domain. Now [a parameter has the domain itself](parameter-without-domain.md), and only `PREPARE` resolves names.

**Test.** `tests/sql/scripts/prepared_domains.18.sql` and `tests/fault/test_prepared_domains.py`.
