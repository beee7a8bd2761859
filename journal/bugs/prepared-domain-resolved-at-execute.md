# EXECUTE rounded an argument by another schema's domain

**Found by** an independent tester (a model), in a review of the [fix for a domain's scale](domain-modifier-and-default-ignored.md).

**How it showed.** After `PREPARE` with a domain over `numeric(8,4)`, and a change of the search path to a schema with a domain of that name
over `numeric(8,0)`, `EXECUTE` turned 1.2345 into 1.

**Cause.** Each `EXECUTE` resolved the type's name again to find its modifier. The planner did the same for the base type.

**Fix.** `PREPARE` stores the modifiers in `StatementSource`, and the planner keeps the base types that `PREPARE` found.

**Cost.** The mirror stream's encoding of a statement has one more field.

**Not fixed.** The planner still looks the name up, to reject a domain that has got constraints. So `EXECUTE` fails with 42704 if the name is
no longer visible, and with 0A000 if it now means a domain with constraints.

**Test.** `tests/sql/scripts/prepared_domains.18.sql`, `tests/fault/test_prepared_domains.py` and `tests/sql/test_lost_domains.py`, which
expects the 42704.
