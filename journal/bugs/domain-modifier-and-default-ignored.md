# Routines ignored a domain's scale, and COPY its default

**Found by** an independent tester (a model).

**How it showed.** A function that returns a domain over `numeric(8,2)` returned 33.3333..., so 300 calls summed to 10000.00 instead of
9999.00. A parameter of a domain over `varchar(3)` took any length, also in `PREPARE`. `COPY` and a subscription's first copy stored NULL
in an omitted column whose domain has a default.

**Cause.** A routine's definition stores the base type and the domain's id, and no user of it looked up the modifier. `COPY` tested only the
column's own default.

**Fix.** `find_domain_modifier` supplies it where a routine is compiled, before the constraints of an argument are tested, and for the
columns of `CREATE TABLE AS` and views. Storing the modifier instead would have left existing routines wrong. `COPY` uses
`find_effective_default`, as `INSERT` does.

This fix, and the one for collations, change the results of stored functions. An independent tester (a model) showed that an upgraded index on
one then missed rows. A call of a stored routine is now a new revision in `index_versions`, so queries ignore such an index until the next write
of its table has rebuilt it (`tests/compatibility/test_routine_indexes.py`). Generated columns, checks and partition keys are not computed again.

Polymorphic parameters and the fields of `record` variables [followed later](domain-lost-in-routines.md).

**Test.** `tests/sql/scripts/domain_modifiers.18.sql` and `tests/sql/test_copy_defaults.py`.
